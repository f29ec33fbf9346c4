"""GoBGP sends routes in any order, as when a session comes back, so a router can get a block before what it spares.

Input: 100 rules on /24s, each sparing a never-block address, and one on their /16, which spares 20 other customers too.
One of two routers' sessions is reset. With --control it is not, and the first announcements are judged.

Right: no rule touches a spared address, in any order: no route with an action that either router ever gets holds one.
Every other address of the /16 is dropped in the end.
"""

from edges_rig import *

own_network()
never, others = [f"198.18.{n}.53/32" for n in range(100)], [f"198.18.{200 + n // 4}.{n % 4 * 64}/28" for n in range(20)]
rows = "".join(f"c{n},{prefix},200k\n" for n, prefix in enumerate(others))
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n" + rows, [bgp_edge()], settings={"never_block": json.dumps(never)})
daemon, router = cluster.gobgp()
daemon.stop()
with open(daemon.path, "r+") as file:
    file.write("[[neighbors]]" + file.read().split("[[neighbors]]")[1].replace("127.0.0.9", "127.0.0.10"))
daemon.start()
other = Router(daemon.bgp_port, address="127.0.0.10")
with cluster:
    need(lambda: router.is_up and other.is_up, 15, "the sessions")
    for target in [f"198.18.{n}.0/24" for n in range(100)] + ["198.18.0.0/16"]:
        cluster.add(target)
    need(lambda: {rule["state"] for rule in cluster.rules().values()} == {"installed"}, 20, "the rules")
    time.sleep(1)
    if not CONTROL:
        router.shut()
        time.sleep(1)
        router.is_wanted = True
    need(lambda: router.flows() == other.flows(), 60, "the routes")
    blocks = {route[0][1] for _, _, route, _ in router.log + other.log if other.routes.get(route) != "pass"}
spared = [ipaddress.ip_network(prefix) for prefix in never + others]
touched = [prefix for prefix in spared if any(block.overlaps(prefix) for block in blocks)]
left = 65536 - sum(prefix.num_addresses for prefix in ipaddress.collapse_addresses([*blocks, *spared]))
finish(not touched and not left, f"{len(touched)} of {len(spared)} spared ranges lie under a block, and {left} other addresses under none")
