"""An enforcer's restart forgets the dead poller that carried a flood, and the rule ends in mid-flood.

Input: a FlowSpec edge whose routers hide their drops, and two named pollers. The one that carries the flood dies, and 5 s later the
enforcer restarts. With --thirty there are thirty unnamed pollers instead, each on the second, and no restart.
Right: the rule is held for ten minutes. With --control nothing restarts.
"""

from connectors_rig import *

HOST, PPS, THIRTY = "198.18.0.7", 1_000_000, "--thirty" in sys.argv
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()])
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    start = flood(traffic, HOST, PPS, lambda: not router.flows())
    need(router.flows, 15, "a route")
    for second in range(-20, 85):
        time.sleep(1 - (time.time() - start) % 1)
        for poller in range(second >= 0, 30 if THIRTY else 2):
            drops = [{"target": HOST, "packets": PPS, "bytes": PPS * 100}] * (poller == 0)
            cluster.ask("enforcer-0", "/api/v1/drops", {"drops": drops} | ({} if THIRTY else {"poller": f"router-{poller}"}))
        if second == 5 and not CONTROL and not THIRTY:
            cluster.stop("enforcer-0")
            cluster.start("enforcer-0")
    ended = [rule["target"] for rule in cluster.api("/rules/history")["rules"]]
finish(not ended, f"rules that ended in mid-flood: {ended}")
