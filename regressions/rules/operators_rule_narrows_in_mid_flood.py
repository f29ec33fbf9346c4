"""What a flood added to an operator's rule must stay while that flood goes on.

Input: a host limit of 200,000 packets a second. The host gets 150,000 TCP packets a second, and then a lasting UDP flood of 300,000, which gets a
rule for UDP. An operator blocks TCP as well, and the TCP senders give up. The edge hides what it drops, and reports it. There is no fault.
Right: no UDP gets through in the next 80 s. In the control the host had no TCP before.
"""

import time

from rules_rig import CONTROL, Cluster, Edge, broken, finish, record, wait_for

TARGET = "198.18.0.7/32"
with Cluster() as cluster:
    edge, tcp = Edge(cluster), record("198.18.0.7", "tcp")
    edge.traffic.play("usual", lambda tick: [] if CONTROL else [tcp] * (1 + tick % 2))
    time.sleep(8)
    edge.flood("flood", ["198.18.0.7"], samples=3)
    if wait_for(lambda: TARGET in cluster.rules(), 10, 0.2) is None:
        broken("the flood got no rule")
    time.sleep(3)
    print("it matches", cluster.rules()[TARGET]["protocols"])
    cluster.block(TARGET, protocols=["tcp"])
    edge.end("usual")
    print("then", cluster.rules()[TARGET]["protocols"])
    began = time.time()
    for _ in range(8):
        time.sleep(10)
        rule = cluster.rules()[TARGET]
        print(rule["protocols"], rule["live"])
    through = [at - began for at in edge.passed["flood"] if at > began]
finish(not through, f"UDP was unblocked in mid-flood after {through[0]:.0f} s, and got through for {len(through) / 100:.1f} s"
       if through else "no UDP got through in 80 s")
