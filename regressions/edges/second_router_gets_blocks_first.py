"""When one router's session comes back while another's stays up, it gets blocks before the routes that spare never-block addresses.

Input: 100 rules on /24s, each sparing a never-block address. One of two routers' sessions is reset. With --control it is not, and the
first announcements are judged.

Right: no rule touches a never-block destination (R19): at no point does the router hold a block without its sparing route.
"""

from edges_rig import *

own_network()
never = json.dumps([f"198.18.{n}.53/32" for n in range(100)])
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()], settings={"never_block": never})
daemon, router = cluster.gobgp()
daemon.stop()
with open(daemon.path, "r+") as file:
    file.write("[[neighbors]]" + file.read().split("[[neighbors]]")[1].replace("127.0.0.9", "127.0.0.10"))
daemon.start()
other = Router(daemon.bgp_port, address="127.0.0.10")
with cluster:
    need(lambda: router.is_up and other.is_up, 15, "the sessions")
    for n in range(100):
        cluster.add(f"198.18.{n}.0/24")
    need(lambda: len(router.flows()) == 200, 10, "the routes")
    if not CONTROL:
        router.shut()
        time.sleep(1)
        router.log, router.is_wanted = [], True
        need(lambda: len(router.flows()) == 200, 60, "the routes again")
    order = {route[0][1]: (place, at) for place, (at, _, route, _) in enumerate(router.log)}
late = [(order[spared][0] - order[spared.supernet(8)][0], order[spared][1] - order[spared.supernet(8)][1]) for spared in order if spared.prefixlen == 32]
late = [gap for gap in late if gap[0] > 0]
finish(not late, f"{len(late)} of 100 never-block addresses were blocked, for up to {max(late, default=(0, 0))[0]} routes ({max(late, default=(0, 0))[1] * 1000:.0f} ms on loopback)")
