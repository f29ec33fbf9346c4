"""Forty odd routers at a time export the traffic of a customer with a total, for 150 s, beside a sound router.

Each odd router has a seed, which fixes its format, its templates and what is odd about its values. The sound router floods a new host of
another customer every few seconds.

Right: no node dies, and each of those floods is blocked within 3 s.
--control: there is no odd router.
"""

import os
import random
import re
import socket
import struct
import time

import load_rig
import stress_rig

CUSTOMERS = """customer,prefix,host_pps,host_bps,subnet_pps,subnet_bps,prefix_pps,prefix_bps,customer_pps,outbound_pps,syn_pps
good,198.19.0.0/16,200k,20G,100M,1T,1G,10T,,,
odd,198.18.0.0/17,200k,2G,1M,10G,20M,200G,30M,500k,50k
odd,2001:db8::/32,200k,2G,1M,10G,20M,200G,,500k,
inner,198.18.1.128/25,100k,1G,1M,10G,2M,20G,,,
plain,198.18.128.0/17,200k,2G,1M,10G,20M,200G,,,
"""
OPTIONAL = {5: 1, 6: 1, 7: 2, 11: 2, 10: 4, 14: 4, 32: 2, 48: 1, 61: 1, 88: 2, 136: 1, 138: 4, 160: 8, 161: 4, 162: 4, 180: 2, 181: 2, 182: 2,
            183: 2, 190: 2, 224: 8, 230: 1, 233: 1, 301: 4, 302: 4, 352: 8, 390: 2, 23: 4, 24: 4, 85: 8, 86: 8, 409: 2}
TIMES = [[152, 153], [152, 153], [153], [152], [22, 21], [22, 21], [21], [150, 151], [154, 155], [156, 157], [158, 159], [322], [323], [324], [], [153, 161], [161]]
RATES = [[34], [34], [34], [50], [305, 306], [307, 308], [309, 310], [311], []]
WIDE = {152, 153, 154, 155, 156, 157, 323, 324, 325, 160, 311}


def edge(r, bits):
    n = r.choice([0, 1, 8, 15, 16, 20, 24, 31, 32, 40, 44, 48, 53, 55, 56, 62, 63, 64])
    return ((1 << min(n, bits)) + r.choice([-2, -1, -1, 0, 1])) % (1 << bits)


class Odd:
    def __init__(self, seed, targets):
        r = self.r = random.Random(seed)
        self.seed, self.began = seed, time.time()
        self.ends = self.began + r.choice([3, 8, 15, 25])
        self.format = r.choice([10, 10, 10, 9, 9, 5, "s", "s"])
        self.every, self.due = r.choice([.01, .02, .02, .05, .1, .3, 1, 2]), self.began
        self.odd = {kind: r.choice([.002, .05, .5, 1]) for kind in r.sample(
            ["count", "count", "rate", "time", "time", "length", "header", "sequence", "bytes", "field", "domain", "template", "options", "stall", "address", "size"], r.choice([1, 1, 2, 3, 5]))}
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        number = seed if r.random() < .8 else seed - r.randrange(20)
        self.socket.bind((f"127.2.{number // 250 % 8}.{number % 250 + 1}", 0))
        self.to = targets if r.random() < .3 else [r.choice(targets)]
        self.sequence, self.samples, self.pool, self.domain = r.choice([0, 2**32 - 300, 2**31 - 300]), r.choice([0, 2**32 - 300]), 0, r.randrange(3)
        self.skew = r.choice([0, 0, 0, 300, -5000, 10**9, -int(time.time() * 1000), 2**32 * 1000 - int(time.time() * 1000) - 4000])
        self.boot = int(time.time() * 1000) - r.choice([0, 10**6, 2**31 - 4000, 2**32 - 4000])
        self.rate = r.choice([1, 100, 1000, 1000, 4096, 65535, 1048575, 1048576])
        self.lag, self.length = r.choice([0, 0, 0, 400, 3000, 60000, 149000]), r.choice([0, 0, 0, 30, 900, 60000, 10**7])
        self.each, self.step, self.told = r.choice([1, 3, 10, 20]), 0, 0
        self.v6 = r.random() < .25 and self.format != 5
        self.base, self.spread = r.randrange(65536), r.choice([1, 1, 3, 256, 65536])
        self.protocols = r.sample([6, 17, 17, 1, 47, 50, 0, 44, 255], r.choice([1, 1, 2, 6]))
        self.ports, self.size = r.choice([None, (53, 4000), (0, 0), (123, 65535), (65535, 0)]), r.choice([20, 40, 100, 1500, 9000, 65535, 65792, None])
        self.layout()

    def hit(self, kind):
        return self.r.random() < self.odd.get(kind, 0)

    def layout(self):
        r = self.r
        f = [(27, 16), (28, 16)] if self.v6 else [(8, 4), (12, 4)]
        f += [(4, 1), (2, r.choice([4, 8, 8])), (1, 8), (7, 2), (11, 2), (6, 1)]
        if r.random() < .15:
            f = [(r.choice([315, 104, 313, 317]), r.choice([64, 128, 65535] if self.format == 10 else [64, 128])), (312, r.choice([2, 8]))]
        f += [(n, 8 if n in WIDE else 4) for n in r.choice(TIMES) + r.choice(RATES)]
        f += r.sample(sorted(OPTIONAL.items()), r.choice([0, 0, 2, 6]))
        if self.format == 10 and r.random() < .15:
            f += [(0x8001, 8), (0x8002, 8), (0x8000 + 152, 8), (0x8000 + 153, 8)][:r.choice([2, 4])]
        if "template" in self.odd:
            f = [(n, r.choice([0, 1, 2, 3, 7, 8, 9, 16]) if r.random() < .1 else size) for n, size in f if r.random() < .95]
        r.shuffle(f)
        self.fields = f

    def flow(self, now):
        r = self.r
        host = (self.base + r.randrange(self.spread)) % 65536
        dst, src = ((0x20010db8 << 96) + (host << r.choice([0, 0, 72])), r.getrandbits(128)) if self.v6 else (0xC6120000 + host, 0x0A000000 + r.getrandbits(r.choice([1, 24])))
        if self.hit("address"):
            bits = 128 if self.v6 else 32
            src, dst = r.choice([(dst, src), (dst, dst), (0, dst), (2**bits - 1, dst), (dst, 0), (dst, 2**bits - 1), (src, 0xffffC6120001 % 2**bits), (0xffffC6120001 % 2**bits, dst)])
        packets = edge(r, 64) if self.hit("count") else r.choice([1, 1, 1, 2, 30, 300])
        size = edge(r, 17) if self.hit("size") else self.size or r.randrange(20, 1500)
        end = now - (r.choice([1, -1]) * r.choice([edge(r, 64), r.randrange(200000), r.randrange(3000)]) if self.hit("time") else r.randint(0, self.lag))
        start = end - (r.choice([1, 1, -1]) * edge(r, 64) if self.hit("length") else r.randint(0, self.length))
        return {"src": src, "dst": dst, "packets": packets, "size": size, "bytes": min(packets * size, 2**64 - 1), "start": start, "end": end, "protocol": r.choice(self.protocols),
                    "rate": edge(r, r.choice([20, 32])) if self.hit("rate") else self.rate, "ports": self.ports or (r.getrandbits(16), r.getrandbits(16)), "flags": r.choice([2, 16, 18, 255, 0])}

    def packet(self, f, link=True):
        rest = struct.pack("!HHIIBB", *f["ports"], 0, 0, 0x50, f["flags"]) + bytes(10)
        if self.v6:
            ip = struct.pack("!IHBB", 6 << 28, (f["size"] - 40) % 65536, f["protocol"], 9) + f["src"].to_bytes(16, "big") + f["dst"].to_bytes(16, "big")
        else:
            ip = struct.pack("!BBHHHBBHII", 0x45, 0, f["size"] % 65536, 0, edge(self.r, 16) if self.hit("field") else 0, 9, f["protocol"], 0, f["src"], f["dst"])
        return (bytes(12) + (b"\x86\xdd" if self.v6 else b"\x08\x00")) * link + ip + rest

    def values(self, f, now):
        s, e, rate = f["start"] + self.skew, f["end"] + self.skew, f["rate"]
        ntp = lambda ms: ((ms + 2208988800000) << 32) // 1000
        return {8: f["src"], 27: f["src"], 12: f["dst"], 28: f["dst"], 4: f["protocol"], 2: f["packets"], 1: f["bytes"], 352: f["bytes"], 7: f["ports"][0], 11: f["ports"][1],
                6: f["flags"], 152: s, 153: e, 323: e, 150: s // 1000, 151: e // 1000, 322: e // 1000, 154: ntp(s), 155: ntp(e), 156: ntp(s), 157: ntp(e), 324: ntp(e),
                158: (now - f["start"]) * 1000, 159: (now - f["end"]) * 1000, 22: f["start"] - self.boot, 21: f["end"] - self.boot, 160: self.boot + self.skew, 161: e - s,
                162: (e - s) * 1000, 34: rate, 50: rate, 305: 1, 306: rate - 1, 307: 1, 308: rate - 1, 309: 1, 310: rate, 312: f["size"] + 14, 390: self.seed % 5,
                311: int.from_bytes(struct.pack("!d", 1 / (rate or 1e-300)), "big"), 36: 60, 37: 15}

    def row(self, fields, f, now, odd="field"):
        values, out = self.values(f, now), b""
        for n, size in fields:
            if n in (315, 104, 313, 317):
                p = self.packet(f, n in (315, 104))
                out += bytes([len(p)]) + p if size == 65535 else p[:size].ljust(size, b"\0")
            else:
                is_odd = n not in (12, 28) and self.hit(odd) and self.r.random() < .3
                out += ((edge(self.r, 64) if is_odd else values.get(n & 0x7fff, 0)) % (1 << 8 * size)).to_bytes(size, "big")
        return out

    def datagram(self):
        r = self.r
        if self.hit("header"):
            self.step = r.choice([0, self.step + r.randint(-3000, 3000), self.step + r.randint(-200, 200), r.choice([1, -1]) * edge(r, 44), self.step - int(self.every * 1000)])
        if self.hit("sequence"):
            self.sequence, self.samples, self.pool = (r.choice([edge(r, 32), n + r.randint(-50, 50), n + edge(r, 32)]) for n in (self.sequence, self.samples, self.pool))
        if self.hit("domain") and r.random() < .1:
            self.domain = r.randrange(30)
        now = int(time.time() * 1000) + self.step
        flows, u = [self.flow(now) for _ in range(self.each)], lambda n: n % 2**32
        up, wall, sequence = u(now - self.boot), now + self.skew, u(self.sequence)
        self.sequence += 1 if self.format in (9, "s") else len(flows)
        if self.format == 5:
            return struct.pack("!HHIIIIBBH", 5, len(flows), up, u(wall // 1000), edge(r, 32) if self.hit("field") else wall % 1000 * 10**6, sequence, 0, self.domain, flows[0]["rate"] % 65536) + b"".join(
                struct.pack("!IIIHHIIIIHHBBBB8x", f["src"], f["dst"], 0, 1, 2, u(f["packets"]), min(f["bytes"], 2**32 - 1), u(f["start"] - self.boot), u(f["end"] - self.boot), *f["ports"], 0, f["flags"], f["protocol"], 0) for f in flows)
        if self.format == "s":
            body = b""
            for f in flows:
                p = self.packet(f)
                self.samples, self.pool = self.samples + 1, self.pool + f["rate"] * (f["packets"] if "count" in self.odd else 1)
                raw = struct.pack("!IIII", 1, edge(r, 32) if self.hit("length") else f["size"] + 18, 4, len(p)) + p + bytes(-len(p) % 4)
                words = [u(self.samples), 1, f["rate"], u(self.pool), 0, 1, 2]
                if self.hit("options"):
                    words[r.randrange(7)] = edge(r, 32)
                sample = struct.pack("!10I", *words, 1, 1, len(raw)) + raw
                body += struct.pack("!II", 1, len(sample)) + sample
            return struct.pack("!7I", 5, 1, r.getrandbits(3) if self.hit("template") else 0x0A000000 + self.seed, self.domain, sequence, up, len(flows)) + body
        spec = lambda fields: b"".join(struct.pack("!HH", *f) + (struct.pack("!I", 29305) if f[0] & 0x8000 else b"") for f in fields)
        one, body = lambda n, b: struct.pack("!HH", n, 4 + len(b)) + b, b""
        if self.hit("template") and r.random() < .1:
            self.layout()
            self.told *= r.randrange(2)
        if time.time() - self.told > 1 or self.hit("options"):
            self.told = time.time()
            options = [(r.choice([149, 10, 145, 302, 141]) if self.format == 10 else r.randint(1, 5), 4) if "options" in self.odd else (149 if self.format == 10 else 1, 4), (34, 4)]
            options += [(36, r.choice([2, 8])), (37, r.choice([2, 8])), (160, 8), (48, 1), (390, 2)][:r.randrange(6)] * ("options" in self.odd)
            body += one(2 if self.format == 10 else 0, struct.pack("!HH", 256, len(self.fields)) + spec(self.fields))
            body += one(3, struct.pack("!HHH", 257, len(options), 1) + spec(options)) if self.format == 10 else one(1, struct.pack("!HHH", 257, 4, 4 * len(options) - 4) + spec(options))
            body += one(257, struct.pack("!I", self.domain) + self.row(options[1:], flows[0], now, "options"))
            self.sequence += self.format == 10
        body += one(256, b"".join(self.row(self.fields, f, now) for f in flows))
        if self.format == 9:
            return struct.pack("!HHIIII", 9, len(flows), up, u(wall // 1000), sequence, self.domain) + body
        return struct.pack("!HHIII", 10, 16 + len(body), u(wall // 1000), sequence, self.domain) + body

    def send(self):
        r, data = self.r, bytearray(self.datagram())
        if self.hit("bytes"):
            for _ in range(r.choice([1, 1, 4])):
                data[r.randrange(min(len(data), r.choice([24, 80, 9999])))] = r.choice([0, 255, 128, r.getrandbits(8)])
            data = data[:r.randrange(len(data))] if r.random() < .2 else data
        for to in self.to:
            self.socket.sendto(data, to)
        self.due = max(self.due + self.every, time.time() - .2) + (r.choice([.2, .5, 1.2, 3]) if self.hit("stall") and r.random() < .05 else 0)


def play(cluster, seconds):
    targets = [("127.0.0.1", int(cluster.nodes[name]["flows"].split(":")[1])) for name in cluster.role("collector")]
    ends, seed, alive = time.time() + seconds, 1, []
    while time.time() < ends:
        now = time.time()
        alive[:] = [odd for odd in alive if odd.ends > now]
        while len(alive) < 40:
            alive.append(Odd(seed, targets))
            seed += 1
        for odd in alive:
            if odd.due <= now:
                odd.send()
        time.sleep(.003)


def main():
    seconds = 150
    with load_rig.Cluster(CUSTOMERS, collectors=2, settings={"budget": 100000}, cap_mib=3000) as cluster:
        began, faults, number = time.time(), [], 0
        if not stress_rig.CONTROL and not os.fork():
            play(cluster, seconds)
            os._exit(0)
        traffic = load_rig.Traffic(cluster, "198.19.0.1")
        while time.time() - began < seconds + 6:
            time.sleep(2)
            number += 1
            host = f"198.19.{number % 250 + 1}.{number // 250 + 1}"
            took = stress_rig.Cluster.time_to_block(cluster, traffic, host, 6)
            if took is None or took > 3 or number % 10 == 0:
                print(round(time.time() - began), "blocked in", took, cluster.memory_mib(), len(cluster.filters() or ()), "filters; sender's lag", round(traffic.worst_lag, 2))
                faults += ["late"] * (took is None or took > 3)
            for name in cluster.dead():
                print(round(time.time() - began), name, "DIED", cluster.processes[name].returncode, cluster.log(name)[-700:])
                faults.append(name)
                cluster.start(name)
        for name in cluster.nodes:
            for line in set(re.findall(r".*(?:panick|ERROR).*\n.*", cluster.log(name))):
                print(name, line[:400])
        stress_rig.finish(not faults, f"faults: {faults}")


if __name__ == "__main__":
    main()
