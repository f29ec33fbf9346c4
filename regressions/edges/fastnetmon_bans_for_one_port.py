"""The manual's `rules add --match 'udp src-port 53'` makes a FastNetMon script ban the whole host.

Input: an nftables edge and a `fastnetmon` hook. With no flood, an operator drops UDP from port 53 to one host, and from port 123 to
another. With --control the ports are 54 and 124.
Right: such scripts often blackhole their argument, so they are not called for an operator's fine matches (H9).
"""

from edges_rig import *

own_network()
hook = '[[hook]]\nname = "ban"\nformat = "fastnetmon"\ncommand = ["ban.sh"]\n'
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", ['{ kind = "nftables" }'], hook)
with open(cluster.dir + "/ban.sh", "w") as out:
    out.write('#!/bin/sh\necho "$1 $4" >> bans\n')
os.chmod(cluster.dir + "/ban.sh", 0o755)
with cluster:
    for host, port in (("198.18.0.7", 53), ("198.18.0.8", 123)):
        cluster.cli("rules", "add", host, "--match", f"udp src-port {port + CONTROL}", "--for", "2h")
    cluster.add("198.18.0.9")
    calls = lambda: open(cluster.dir + "/bans").read().splitlines() if os.path.exists(cluster.dir + "/bans") else []
    need(lambda: "198.18.0.9 ban" in calls(), 10, "the ban for a whole block")
    time.sleep(1)
    wrong = [it for it in calls() if it != "198.18.0.9 ban"]
    finish(not wrong, f"the orders for one port made the calls {wrong}")
