"""A row has a rule for its customer's total. 30 s after the flood has ended, the row goes to another customer that has the same total.

Right: the rule ends within 66 s of the flood's end, since nothing fails and the row gets no more traffic.
With --control the other customer has no total.
"""

import time

from rows_rig import (
    Cluster,
    EdgeWatcher,
    Traffic,
    broken,
    change,
    finish,
    is_control,
    keep_changing,
    private_network,
    record,
    wait_for,
)

ROW = "198.18.0.0/20"

private_network()
with Cluster(f"customer,prefix,host_pps,subnet_pps,prefix_pps,customer_pps\nalpha,*,1M,1M,1M,120k\nalpha,{ROW},,,,\nalpha,198.18.16.0/24,,,,\n"
             f"beta,*,1M,1M,1M,{'' if is_control() else '120k'}\nbeta,198.18.200.0/24,,,,\nother,198.19.0.0/24,10M,,,\n") as cluster:
    traffic, edge = Traffic(cluster, "198.19.0.1"), EdgeWatcher(cluster, every=0.2)
    flood = [record(f"198.18.{subnet}.{host}", ports=(123, 4000)) for host in range(10, 30) for subnet in (1, 2, 3)]
    time.sleep(7)
    traffic.play("flood", lambda tick: flood[tick % 20 * 3:tick % 20 * 3 + 3])
    time.sleep(8)
    traffic.end("flood")
    ended = time.time()
    time.sleep(27)
    # Among other changes, the next two take effect as one, and the row keeps its rule.
    keep_changing(cluster, "other", "198.19.0.0/24", 3.4)
    change(cluster, "DELETE", "alpha", ROW)
    change(cluster, "PUT", "beta", ROW, {})
    time.sleep(10)
    if not cluster.rule(ROW):
        broken("the row did not keep its rule")
    wait_for(lambda: cluster.rule(ROW) is False, 90, 0.5)
    took = time.time() - ended
    finish(took <= 66, f"the rule ended {took:.0f} s after its flood")
