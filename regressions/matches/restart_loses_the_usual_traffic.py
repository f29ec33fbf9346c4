"""A collector that crashes must not lose what was usual, or a flood that begins meanwhile is taken for that.

Input: a host with a limit of 200 kpps has 50 kpps of web traffic for 18 s. Its collector is killed and started again, and the
host gets 100 kpps of NTP from then on. With --control, nothing is killed.
Right: 7 s later, a review says that `udp src-port 123` hits none of the usual traffic.
"""

import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"

rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", collectors=1) as cluster:
    router = load_rig.Traffic(cluster, "198.18.200.1")
    router.play("web", lambda tick: [load_rig.record(HOST, "tcp")] * (tick % 2))
    time.sleep(18)
    rig.is_control() or cluster.kill("collector-0")
    router.play("ntp", lambda _: [load_rig.record(HOST, "udp", size=468, ports=(123, 40000))])
    rig.is_control() or cluster.start("collector-0")
    time.sleep(7)
    _, review = cluster.ask("controller-0", "/api/v1/rules/review", {"target": HOST, "matches": ["udp src-port 123"]}, timeout=20)
    usual = review["hits"]["usual"]
    rig.finish(usual is not None and usual < 0.05, f"the match hits {usual} of the usual traffic")
