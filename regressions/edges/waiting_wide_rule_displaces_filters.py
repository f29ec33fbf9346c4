"""A wide rule that does not fit takes installed filters off the routers, though it is not installed itself.

Input: a BGP edge with a budget of 20. 16 hosts have installed rate limits on UDP, one route each. An operator then adds a
rule that drops NTP to their /24, which would have to be repeated at each host. With --control that rule is left out.

Right: "a rule that does not fit waits, and displaces nothing" (docs/bgp-routes.md). So all 16 rate limits stay on the router.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,200k\n", [bgp_edge()], settings={"budget": 20})
_, router = cluster.gobgp()
hosts = [f"198.18.0.{n}" for n in range(1, 17)]
with cluster:
    for host in hosts:
        cluster.add(host, protocols=["udp"], rate_limit_bps=100_000_000)
    need(lambda: len(router.flows()) == 16, 10, "the routes")
    if not CONTROL:
        cluster.add("198.18.0.0/24", signatures=["ntp"])
    time.sleep(12)
    lost = [host for host in hosts if router.verdict(host) == "pass"]
    routes = len(router.flows())
    wide = cluster.rules().get("198.18.0.0/24", {}).get("state")
finish(not lost, f"12 s later {len(lost)} of 16 installed rate limits are off the router, which holds {routes} of 20 routes; the wide rule is {wide}")
