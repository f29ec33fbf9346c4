"""A rule must not end while the edge drops a SYN flood at 3 times the SYN limit, on a host that had ordinary TCP before.

Input: that of regressions/rules/hidden_syn_flood_looks_quiet.py (host limit 200,000, `syn_pps` 50,000; 2,000,000 ACKs for five seconds and
150,000 SYNs that go on; the edge hides and reports its drops), but the host had 100,000 ordinary TCP packets a second before.
Those connections die once TCP is dropped.
Right: no SYN gets through in the next 80 s. In the control the host had no traffic before.
"""

import time

from rules_rig import CONTROL, Cluster, Traffic, broken, finish, record, wait_for

TARGET = "198.18.0.7/32"


def syn(*arguments):
    made = bytearray(record(*arguments))
    made[17] = 0x02  # its TCP flags
    return bytes(made)


with Cluster("customer,prefix,host_pps,syn_pps\nacme,198.18.0.0/16,200k,50k\n") as cluster:
    traffic, dropped, passed = Traffic(cluster, "198.18.200.1"), [0], []
    stopped = set()

    def play(kind, item, samples):
        def source(tick):
            count = samples(tick)
            if kind in stopped:
                dropped[0] += 1000 * count
                return []
            passed.append(time.time())
            return [item] * count
        traffic.play(kind, source)

    def be_the_edge():
        global stopped
        held = cluster.filters()
        if held is not None:
            item = held.get(TARGET, {"protocols": [], "signatures": []})
            stopped = {"syn"} if "syn" in item["signatures"] else {"syn", "ack"} if "tcp" in item["protocols"] else set()
        packets, dropped[0] = dropped[0], 0
        cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": TARGET, "packets": packets, "bytes": 100 * packets}]})

    traffic.play("usual", lambda tick: [] if CONTROL or "ack" in stopped else [record("198.18.0.7", "tcp")])
    time.sleep(8)
    play("syn", syn("198.18.0.7", "tcp"), lambda tick: 1 + tick % 2)
    play("ack", record("198.18.0.7", "tcp"), lambda tick: 20)
    wait_for(be_the_edge, 5, 0.2)
    traffic.end("ack")
    traffic.end("usual")
    if stopped != {"syn", "ack"}:
        broken(f"the rule stops {stopped}")
    began = time.time()
    wait_for(be_the_edge, 80, 0.2)
    print("ended:", [(rule["target"], rule["crossed_limit"], rule["ended_because"]) for rule in cluster.history()])
    through = [at - began for at in passed if at > began]
finish(not through, f"the rule ended in mid-flood after {through[0]:.0f} s, and SYNs got through for {len(through) / 100:.1f} s"
       if through else "no SYN got through in 80 s")
