"""Floods of random shapes are stopped at a real edge, behind a real exporter, with no help from the edge's counters.

Input: twenty hosts of both families each have some usual traffic, and a limit of 150 packets a second. Each then gets three times
that, in one to three random vectors, and later in others. A second edge is simulated, so the counters are no evidence.
Right: each flood comes to leave less than the limit for four seconds in a row. With IN_TIME=1, which needs a quiet machine, no second
that begins 3 s or more after the flood's first record has arrived holds the limit, and each is watched for ten more.
SEED and EXPORTER in the environment choose other floods, and one of softflowd, sampled, nfprobe, sfprobe and ovs.
With --control the rows have `filter = protocol`.
"""

import itertools
from collections.abc import Iterator

from packets_rig import *

SEED, EXPORTER, MOST = int(os.environ.get("SEED", "1")), os.environ.get("EXPORTER", "softflowd"), 150
IN_TIME = bool(os.environ.get("IN_TIME"))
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


def overhear(port: int, heard: list[tuple[float, bytes]]) -> None:
    """Notes each datagram that comes to a port on loopback."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 26)  # SO_RCVBUFFORCE
    tap.bind(("lo", 0x0800))
    while data := tap.recv(65536):
        if data[9] == 17 and data[22:24] == port.to_bytes(2, "big"):
            heard.append((time.monotonic(), data))


def seconds_over(floods: list[Iterator[bytes]], heard: list[tuple[float, bytes]]) -> list[float]:
    """For each flood, the seconds from its first record to the start of the last second in which its limit or more passed.

    They go on until all have been stopped for long enough, or for 40 s.
    """
    start, seconds = time.monotonic(), [collections.deque(maxlen=50) for _ in floods]
    last, sources = [start] * len(floods), [set() for _ in floods]
    for tick, _ in enumerate(rig.ticks(40), 1):
        parts = [list(itertools.islice(each, 3 * MOST // 50)) for each in floods]
        now, passed = time.monotonic(), line.send([usual(host) for host in HOSTS[tick % 2::2]] + list(itertools.chain(*parts)))
        for n, second in enumerate(seconds):
            sources[n].update(it[12:16] if it[0] >> 4 == 4 else it[8:24] for it in parts[n] * (tick <= 10))
            second.append((now, passed[FLOOD + n]))
            if sum(count for _, count in second) >= MOST:
                last[n] = second[0][0]
        if now > max(last) + (11 if IN_TIME else 5):
            break
    first = [next((at for at, data in heard if at > start and any(it in data for it in own)), start) for own in sources]
    return [max(0.0, over - arrived) for over, arrived in zip(last, first)]


def open_vswitch(cluster: Cluster) -> None:
    """The manual's sFlow agent, at 1 in 2, on a bridge that only listens."""
    needs("ovs-vsctl", "ovsdb-tool")
    os.environ.update({name: cluster.root for name in ("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR")})
    sh("ovsdb-tool", "create", cluster.root + "/conf.db")
    Program(cluster, "ovsdb-server", cluster.root + "/conf.db", f"--remote=punix:{cluster.root}/db.sock")
    sh("ovs-vsctl", "--no-wait", "init")
    Program(cluster, "ovs-vswitchd", "--disable-system")
    bridge = "add-br br0 -- set bridge br0 datapath_type=netdev fail_mode=secure -- add-port br0 outside"
    agent = f"--id=@s create sflow agent=lo target=\"{cluster.nodes['collector-0']['flows']}\" sampling=2 polling=1"
    sh("ovs-vsctl", "--timeout=20", *f"{bridge} -- {agent} -- set bridge br0 sflow=@s".split())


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
    elif EXPORTER == "ovs":
        open_vswitch(cluster)
    elif EXPORTER == "nfprobe":
        pmacct(cluster)
    else:
        softflowd(cluster, rate=3 if EXPORTER == "sampled" else 1)
    for tick, _ in enumerate(rig.ticks(12)):
        line.send([usual(host) for host in HOSTS[tick % 2::2]])
    took, heard = [], []
    port = int(cluster.nodes["collector-0"]["flows"].split(":")[1])
    threading.Thread(target=overhear, args=(port, heard), daemon=True).start()
    for floods in turns:
        took += seconds_over(floods, heard)
        rules = cluster.rules()
        for host, seconds in zip(HOSTS, took[-len(HOSTS):]):
            print(host, f"{seconds:.2f}", rules.get(str(ipaddress.ip_network(host)), {}).get("matches_text"))
finish(max(took) < (3 if IN_TIME else 33), f"behind {EXPORTER}, {sum(it >= 3 for it in took)} of {len(took)} floods were over the limit 3 s after "
       f"their first record, and the last until {max(took):.2f} s")
