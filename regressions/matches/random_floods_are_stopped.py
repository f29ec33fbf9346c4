"""Floods of random shapes are stopped at a real edge, behind a real exporter, with no help from the edge's counters.

Input: twenty hosts of both families each have some usual traffic, and a limit of 150 packets a second. Each then gets three times
that, in one to three random vectors, and later in others. A second edge is simulated, so the counters are no evidence.
Right: each flood comes to leave less than the limit for four seconds in a row. The time that this takes is only printed.
SEED and EXPORTER in the environment choose other floods, and one of softflowd, sampled, nfprobe and sfprobe.
With --control the rows have `filter = protocol`.
"""

import itertools

from packets_rig import *

SEED, EXPORTER, MOST = int(os.environ.get("SEED", "1")), os.environ.get("EXPORTER", "softflowd"), 150
HOSTS = [f"2001:db8:1{n:02}::7" if n % 3 == 0 else f"198.18.{n}.7" for n in range(20)]


def vector(host, whose):
    """A maker of one flow's packets."""
    kind = random.choice(["udp", "reflection", "fragments", "tcp", "connection", "other"])
    least = random.choice([0, 0, 12, random.randrange(1200)])
    sizes = [range(least, least + random.choice([1, 1, 200]))] + [[random.randrange(1400)] for _ in range(random.choice([0, 0, 1, 3]))]
    port, to = random.choice([53, 123, 1900, 3283, 37810]), random.choice([443, 4500, None])
    flags, size = random.choice([SYN, ACK, SYN | ACK, RST, PSH | ACK]), random.randrange(1600, 4400)
    steps = random.choice([[SYN, RST], [SYN, ACK, FIN | ACK], [SYN, ACK, PSH | ACK, FIN | ACK]])
    other, is_reflected = random.choice([47, 50, 58 if ":" in host else 1]), kind == "reflection" or random.random() < 0.3

    def flow():
        src, ports = stranger(":" in host), (port if is_reflected else high_port(), to or high_port())
        if kind == "fragments":
            return fragments(src, host, 17, udp(*ports, size), whose)
        if kind in ("tcp", "connection"):
            each = zip(steps if kind == "connection" else [flags] * len(sizes), itertools.cycle(sizes))
            return [ip(src, host, 6, tcp(*ports, own, 20 + random.choice(some)), whose) for own, some in each]
        if kind == "other":
            return [ip(src, host, other, bytes(8 + random.choice(some)), whose) for some in sizes]
        return [ip(src, host, 17, udp(*ports, 8 + random.choice(some)), whose) for some in sizes]
    return flow


def flood(vectors):
    while True:
        yield from random.choice(vectors)()


def usual(host):
    return web_visitor(host) if random.random() < 0.6 else ip(stranger(":" in host), host, 17, udp(high_port(), 4500, random.randrange(40, 600)), USUAL)


def seconds_over(floods):
    """For each flood, the last second in which its limit or more passed. They go on until all have been stopped for four, or for 40."""
    last, passed = [0] * len(floods), collections.Counter()
    for tick, _ in enumerate(rig.ticks(40), 1):
        packets = [usual(host) for host in HOSTS[tick % 2::2]]
        passed += line.send(packets + [it for each in floods for it in itertools.islice(each, 3 * MOST // 50)])
        if tick % 50 == 0:
            last, passed = [tick // 50 if passed[FLOOD + n] >= MOST else was for n, was in enumerate(last)], collections.Counter()
            if tick // 50 >= max(last) + 4:
                break
    return last


random.seed(SEED)
turns = [[flood([vector(host, FLOOD + n) for _ in range(random.randint(1, 3))]) for n, host in enumerate(HOSTS)] for _ in range(2)]
needs("ip", "nft")
own_network()
rows = "".join(f"acme,{prefix},{MOST},{'protocol' * CONTROL}\n" for prefix in ("198.18.0.0/16", "2001:db8:100::/40"))
settings = '[[exporters.router]]\naddress = "127.0.0.1"\nsampling_rate = 1\n' * (EXPORTER in ("softflowd", "nfprobe"))
cluster, line = Cluster("customer,prefix,host_pps,filter\n" + rows, [NFTABLES, None], settings), Line()
with cluster:
    if EXPORTER == "sfprobe":
        with open(cluster.root + "/pmacct.conf", "w") as out:
            out.write("pcap_interface: outside\nplugins: sfprobe\nsampling_rate: 2\nsfprobe_agentip: 127.0.0.1\n"
                      f"sfprobe_receiver: {cluster.nodes['collector-0']['flows']}\n")
        Program(cluster, "pmacctd", "-f", cluster.root + "/pmacct.conf")
    elif EXPORTER == "nfprobe":
        pmacct(cluster)
    else:
        softflowd(cluster, rate=3 if EXPORTER == "sampled" else 1)
    for tick, _ in enumerate(rig.ticks(12)):
        line.send([usual(host) for host in HOSTS[tick % 2::2]])
    took = []
    for floods in turns:
        took += seconds_over(floods)
        rules = cluster.rules()
        for host, seconds in zip(HOSTS, took[-len(HOSTS):]):
            print(host, seconds, rules.get(str(ipaddress.ip_network(host)), {}).get("matches_text"))
finish(max(took) <= 36, f"behind {EXPORTER}, so many floods were last over the limit in each second: {dict(sorted(collections.Counter(took).items()))}")
