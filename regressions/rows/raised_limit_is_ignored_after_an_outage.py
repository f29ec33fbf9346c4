"""A program changes rows ten times a second for 3 s. Its last change raises alpha's host limit from 100k to 10M packets a second.

That is acknowledged, with the second from which it holds. Two controllers then crash, and return 8 s after that second.
Alpha's host gets 300k packets a second, from 3 s after that second. It is tried on up to three rows.

Right: the host is never filtered, since it had 3% of the limit that was acknowledged for all of its traffic.
With --control the earlier changes are left out.
"""

import time

from rows_rig import (
    Cluster,
    EdgeWatcher,
    Traffic,
    finish,
    is_control,
    keep_changing,
    private_network,
    record,
    sleep_until,
    through,
)

private_network()
with Cluster("customer,prefix,host_pps\nother,198.19.0.0/24,10M\n" + "".join(f"alpha,198.18.{n}.0/24,100k\n" for n in range(3))) as cluster:
    traffic, edge = Traffic(cluster, "198.19.0.1"), EdgeWatcher(cluster)
    time.sleep(7)
    for number in range(3):
        if not is_control():
            keep_changing(cluster, "other", "198.19.0.0/24")
        leader, host = cluster.leader(), f"198.18.{number}.7"
        survivor, follower = (name for name in cluster.role("controller") if name != leader)
        start = through(cluster, survivor, "PUT", "alpha", f"198.18.{number}.0/24", {"host_pps": "10M"})
        cluster.kill(leader, follower)
        sleep_until(start + 3)
        traffic.play(host, [record(host)] * 3)
        sleep_until(start + 8)
        cluster.start(leader)
        cluster.start(follower)
        time.sleep(14)
        if edge.first(host + "/32"):
            rule = cluster.rule(host + "/32")
            finish(False, f"in try {number + 1}, 300k packets a second were filtered {edge.first(host + '/32') - start:.1f} s after a limit of 10M was to hold; "
                          + (f"14 s later it is the rule {rule['id']}" if rule else f"the edge had {edge.story(host + '/32', start)}"))
        traffic.end(host)
    finish(True, "no host was filtered in three tries")
