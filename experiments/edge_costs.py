#!/usr/bin/env python3
"""What a real edge costs while it holds many rules, and how soon one more is in effect and called installed.

    experiments/edge_costs.py target/release/floodwall nftables|bgp RULES PROTOCOLS

It needs root, and makes a network of its own. PROTOCOLS is a list such as udp,tcp.
"""
import statistics
import sys
from pathlib import Path

sys.path += [str(Path(__file__).parent.parent / "regressions" / folder) for folder in ("edges", "rigs")]
import edges_rig as rig

kind, count, protocols = sys.argv[2], int(sys.argv[3]), sys.argv[4].split(",")
now = rig.time.time
rig.own_network()
wire = rig.Wire()
cluster = rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/15,200k\n", [rig.bgp_edge() if kind == "bgp" else '{ kind = "nftables" }'])
daemon, router = cluster.gobgp()


def cpu_seconds():
    """Those of the enforcer, its calls of nft, and GoBGP."""
    stats = [Path(f"/proc/{it.pid}/stat").read_text().split() for it in (cluster.processes["enforcer-0"], daemon.process)]
    return sum(int(ticks) for stat in stats for ticks in stat[13:17]) / 100


def is_dropped(host):
    return ((1, rig.ipaddress.ip_network(host)), (3, b"\x81\x11")) in router.routes if kind == "bgp" else not wire.passes(host)


with cluster:
    for n in range(count):
        cluster.add(f"198.18.{n // 250}.{n % 250}", protocols=protocols)
    rig.need(lambda: len(cluster.filters()) == count, 60, "the filters")
    before = cpu_seconds()
    rig.time.sleep(10)
    idle, effects, reports = (cpu_seconds() - before) / 10, [], []
    for host in [f"198.19.0.{n}" for n in range(20)]:
        rig.time.sleep(0.63)
        rule = cluster.add(host, protocols=["udp"])
        rig.wait_for(lambda host=host: is_dropped(host), 30, 0.002)
        effects.append(now() * 1000 - rule["acknowledged_at"])
    rig.time.sleep(3)
    reports = [it["installed_at"] - it["acknowledged_at"] for target, it in cluster.rules().items() if target.startswith("198.19.")]
said = [f"{statistics.median(ms):.0f} ms, at most {max(ms):.0f}" for ms in (effects, reports)]
print(f"{kind} {count} {sys.argv[4]}: {idle:.2f} cores idle; in effect after {said[0]}; installed after {said[1]}")
