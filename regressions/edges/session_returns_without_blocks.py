"""After a BGP session flaps, the routers get no block at all until the enforcer runs and reaches the controllers.

Input: one trusted source and five rules. The router's session goes down. The enforcer is stopped, and the session comes back.
Then the controllers are paused and the enforcer is started. With --control there is no trusted source.

Right: "a stopped enforcer leaves its filters in place", and one that is cut off or restarted keeps them (E1).
"""

import signal

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()], settings={} if CONTROL else {"trusted": '["192.0.2.53/32"]'})
_, router = cluster.gobgp()
hosts = [f"198.18.0.{n}" for n in range(1, 6)]
passing = lambda: sum(router.verdict(host) != "drop" for host in hosts)
with cluster:
    for host in hosts:
        cluster.add(host, protocols=["udp"])
    need(lambda: not passing(), 20, "the routes")
    time.sleep(2)
    router.shut()
    time.sleep(3)
    cluster.stop("enforcer-0")
    router.is_wanted = True
    need(lambda: router.is_up, 60, "the session")
    time.sleep(3)
    stopped = passing()
    for name in cluster.role("controller"):
        cluster.signal(name, signal.SIGSTOP)
    cluster.start("enforcer-0")
    need(lambda: cluster.filters() is not None, 20, "the enforcer")
    time.sleep(10)
    alone = passing()
finish(not stopped and not alone, f"of 5 floods, {stopped} pass while the enforcer is stopped, and {alone} still do 10 s after it has started alone")
