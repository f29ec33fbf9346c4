"""An IPFIX router that restarts with a new rate and the same port is not counted for ten seconds, and floods then are lost or late.

Input: one softflowd at 1 in 10 exports IPFIX through `nfcapd -R`, so its port stays. After 15 s it is restarted at 1 in 2, which its
first datagram announces. From 5 s later, a host gets 2.1 times its limit for 3 s. With --control it exports straight to the collector.
Right: the flood is blocked within 3 s of its records (D1, X14), which softflowd holds for up to 3 s.
"""

from relay_rig import *

own_links()
with Cluster(CUSTOMERS) as cluster:
    to = cluster.nodes["collector-0"]["flows"] if CONTROL else repeater(cluster)
    wire = softflowd(cluster, 0, to, "-v 10", rate=10)
    time.sleep(2)
    for _ in rig.ticks(15):
        show(wire, "198.18.0.1")
    cluster.others[-1].terminate()
    cluster.others[-1].wait()
    softflowd(cluster, 0, to, "-v 10", rate=2)
    began = time.time()
    for _, elapsed in rig.ticks(26, within=0.2):
        show(wire, "198.18.0.1", "198.18.2.1" if 5 <= elapsed < 8 else None)
    windows = [cluster.api(f"/windows/{epoch}/counts", {"targets": ["198.18.0.1"]}) for epoch in range(int(began) + 1, int(began) + 18)]
    unknown = cluster.api("/exporters")["exporters"][0]["unknown_rate_records"]
    rule = cluster.rules().get("198.18.2.1/32")
    took = rule and round(rule["acknowledged_at"] / 1000 - began - 5, 1)
    finish(bool(rule) and took < 6.5, f"the flood's rule came after {took} s; a steady 700 packets a second count as "
           f"{[it['rows'][0]['packets'] for it in windows]} after the restart; {unknown} records had no rate")
