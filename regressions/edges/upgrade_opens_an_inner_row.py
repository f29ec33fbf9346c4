"""An upgrade from 0.4.0 opens a hole in a rule in force, if its row has `divert_bps` and an inner row of the same customer has not.

Input: acme's /16 has `divert_bps`, and its inner /24 row (other limits) has not. The edge is nftables, which cannot divert.
Under 0.4.0 (`floodwall-0.4.0` on the PATH) an operator blocks UDP to the /20 around that row. Every node is then upgraded,
as docs/upgrading.md says. With --control the inner row has the same `divert_bps`.

Right: the edges keep their filters throughout an upgrade (O9), and only an operator's explicit change narrows a rule.
"""

import shutil

from edges_rig import *

own_network()
wire, HOST = Wire(), "198.18.1.7"
new, sys.argv[1] = os.path.abspath(sys.argv[1]), shutil.which("floodwall-0.4.0") or broken("floodwall-0.4.0 is not on the PATH")
cluster = Cluster(f"customer,prefix,host_pps,divert_bps\nacme,198.18.0.0/16,200k,20G\nacme,198.18.1.0/24,500k,{'20G' * CONTROL}\n", ['{ kind = "nftables" }'])
with cluster:
    cluster.add("198.18.0.0/20", protocols=["udp"])
    need(lambda: not wire.passes(HOST), 10, "the filter")
    time.sleep(2)
    cluster.binary = new
    for name in cluster.nodes:
        cluster.stop(name)
    for name in cluster.nodes:
        cluster.start(name)
    cluster.wait_ready()
    time.sleep(12)
    rule, edge, passes = cluster.rules()["198.18.0.0/20"], cluster.filters()["198.18.0.0/20"], wire.passes(HOST)
finish(not passes, f"UDP to {HOST} passes: {passes}; the rule is {rule['state']} ({rule['mitigation']}) except {rule['except']}; the edge's except is {edge['except']}")
