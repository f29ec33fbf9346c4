"""An automatic blackhole does not end while a trusted source sends more than the limit, since its drops are taken for the flood.

Input: a row is always blackholed, behind a BGP edge with `exports_discarded` and posted counters. A host with a limit of 200 kpps gets a
steady 600 kpps of UDP from a trusted source, which starts no rule. Another source floods it for 5 s.
With --control the trusted source sends 100 kpps.

Right: trusted sources count towards no limit, and the export shows whose the drops are. So the blackhole ends about 63 s after the flood.
"""

from polled_rig import *

WAIT = int(os.environ.get("WAIT", 150))
own_network()
cluster = Cluster("customer,prefix,host_pps,blackhole\nacme,198.18.0.0/16,200k,yes\n",
                  [bgp_edge(more=f"flowspec = {{}}, {BLACKHOLE}, exports_discarded = true")], settings={"trusted": '["172.16.0.0/12"]'})
daemon, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 30, "the session")
    world = World(cluster, router, exports_all=True)
    world.send(HOST, 100 if CONTROL else 600, size=100, src="172.16.0.1")
    time.sleep(12)
    cluster.rules() and broken("a rule came before the flood")
    world.send(HOST, 600, sport=123, size=100)
    need(router.unicast, 10, "the blackhole")
    time.sleep(5)
    ended = world.send(HOST, 0, sport=123, size=100)
    is_over = wait_for(lambda: not router.unicast(), WAIT)
    took = time.time() - ended
    print(cluster.run("rules"), cluster.run("attacks"), cluster.run("status"))
finish(is_over, f"{took:.0f} s after the flood, the blackhole {'ended' if is_over else 'stands'}")
