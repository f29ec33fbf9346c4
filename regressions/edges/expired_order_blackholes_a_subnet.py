"""When a timed order on a /24 runs out during a flood on one of its hosts, the whole /24 is blackholed.

Input: a BGP edge with FlowSpec, blackholes and posted counters. The row has limits of 1G for a host and 4G for a subnet, and
`blackhole_bps` of 8G. An operator drops NTP on a /24 for 20 s. Meanwhile one host gets 10 Gbit/s of NTP. Its neighbour has some TCP.
With --control the flood begins after the order has run out. With --exported the routers also export what they drop.

Right: only the flooded host is blackholed, and the neighbour's TCP is never dropped.
"""

from polled_rig import *

NEIGHBOUR, IS_EXPORTED = "198.18.0.99", "--exported" in sys.argv
own_network()
cluster = Cluster("customer,prefix,host_bps,host_pps,subnet_bps,subnet_pps,blackhole_bps\nacme,198.18.0.0/16,1G,5M,4G,20M,8G\n",
                  [bgp_edge(more=f"flowspec = {{}}, {BLACKHOLE}" + ", exports_discarded = true" * IS_EXPORTED)])
daemon, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 30, "the session")
    world = World(cluster, router, IS_EXPORTED)
    world.send(NEIGHBOUR, 20, "tcp")
    time.sleep(8)
    print(cluster.run("rules", "add", "198.18.0.0/24", "--match", "udp src-port 123", "--for", "20s"))
    time.sleep(24 if CONTROL else 5)
    world.send(HOST, 1000, sport=123)
    time.sleep(10)
    before = router.unicast()
    need(router.unicast, 30, "a blackhole")
    is_down = wait_for(lambda: world.dropper(NEIGHBOUR, protocol=6), 20)
    time.sleep(40 * bool(is_down))
    print(cluster.run("rules"), cluster.run("rules", "show", "198.18.0.0/24"))
    after = router.unicast()
finish(not is_down, f"only {HOST} was flooded; the blackhole routes were {list(before)} after 10 s, and are {list(after)} at the end")
