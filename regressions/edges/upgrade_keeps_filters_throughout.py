"""An upgrade changes the form of an edge's routes and chains, and must not open or widen a filter while it does.

Input: an nftables edge and a FlowSpec edge under each release in turn (`floodwall-0.3.0` and the others on the PATH), with
rules on a host, and on a /24 that spares a never-block address and another customer. Every node is then upgraded, as
docs/upgrading.md says. Real packets are sent throughout, and the router is asked after each update. With --control the
nodes are only restarted. From 0.5.0, the enforcers come back on stale files, in which their edges are simulated.

Right: at every moment both edges drop what the rules match, and nothing that they spare. The rules end up `installed`.
"""

import shutil

from edges_rig import *

own_network()
DUE = {("198.18.0.7", 17): True, ("198.18.0.7", 1): True, ("198.18.0.7", 132): True, ("198.18.0.7", 6): False,
       ("198.18.1.1", 17): True, ("198.18.1.52", 17): True, ("198.18.1.53", 17): False, ("198.18.1.130", 17): False}
new, wire, wrong, update, watched = os.path.abspath(sys.argv[1]), Wire(), set(), Router.update, None


def check(edge, drops):
    release = watched
    faults = [(release, edge, packet) for packet, due in DUE.items() if release and drops(*packet) != due]
    wrong.update(faults if watched == release else [])


def send():
    while True:
        check("nftables", lambda dst, protocol: not wire.passes(dst, protocol=protocol))
        time.sleep(0.002)


Router.update = lambda self, body: (update(self, body), check("bgp", lambda *packet: self.verdict(*packet) == "drop"))
threading.Thread(target=send, daemon=True).start()
for number, release in enumerate(["floodwall-0.3.0", "floodwall-0.4.0", "floodwall-0.5.0"]):
    sys.argv[1] = shutil.which(release) or broken(f"{release} is not on the PATH")
    sh("nft", "flush", "ruleset")
    cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.18.1.128/28,200k\n",
                      ['{ kind = "nftables" }', bgp_edge(50051 + number)], settings={"never_block": '["198.18.1.53/32"]'})
    _, router = cluster.gobgp(number)

    def is_installed(cluster=cluster):
        return [rule["state"] for rule in cluster.rules().values()] == ["installed"] * 2

    with cluster:
        cluster.add("198.18.0.7", protocols=["udp", "icmp", "other"])
        cluster.add("198.18.1.0/24", protocols=["udp"])
        need(is_installed, 30, "the rules")
        time.sleep(3)
        watched, cluster.binary = release, cluster.binary if CONTROL else new
        present, stale = cluster.dir, cluster.root + "/stale"
        cluster.dir = shutil.copytree(present, stale, ignore=shutil.ignore_patterns("data"))
        os.symlink(present + "/data", stale + "/data")
        cluster.edit(lambda text: re.sub(r"(?m)^edge = .*", "", text))
        for step in (cluster.stop, cluster.start):
            for name in cluster.nodes:
                cluster.dir = stale if "enforcer" in name and "0.5.0" in release and not CONTROL else present
                step(name)
        cluster.dir = present
        cluster.wait_ready()
        time.sleep(3)
        if not wait_for(lambda router=router: is_installed() and CONTROL == ("pass" in router.flows().values()), 30):
            wrong.add((release, "the routes did not settle"))
        watched = None
finish(not wrong, f"wrong at some moment: {sorted(wrong)}")
