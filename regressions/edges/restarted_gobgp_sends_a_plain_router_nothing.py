"""After a graceful restart of GoBGP, a router without graceful restart gets no filter, and the rules say `installed`.

Input: GoBGP has graceful restart on for a router that does not offer it. Three rules are installed. GoBGP is killed and started
again with `-r`, as its manual says, and the router connects again 4 s later.
Right: the router gets the filters.
With --control GoBGP is started without `-r`.
"""

from connectors_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()])
daemon, router = cluster.gobgp()
daemon.stop()
rewrite(daemon.path, lambda text: text + "graceful-restart.config.enabled = true\n")
daemon.start()
states = lambda: sorted({rule["state"] for rule in cluster.rules().values()})
with cluster:
    for n in range(3):
        cluster.add(f"198.18.0.{n}", protocols=["udp"])
    need(lambda: len(router.flows()) == 3 and states() == ["installed"], 40, "the routes")
    router.is_wanted = False
    daemon.stop()
    daemon.process = subprocess.Popen(daemon.process.args + ["-r"] * (not CONTROL), stdout=subprocess.DEVNULL)
    time.sleep(4)
    router.is_wanted = True
    need(lambda: router.is_up, 40, "the session")
    wait_for(lambda: len(router.flows()) == 3 and states() == ["installed"], 30)
    print(cluster.run("status"))
    held, listed, is_up = len(router.flows()), states(), router.is_up
is_up or broken("the session is down")
finish(held == 3, f"after its session returned, the router holds {held} of 3 filters, and the rules are {listed}")
