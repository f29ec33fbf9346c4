"""A `community` in a prefix's row is ignored with no warning, though its heading is nearly that of `communities`.

Input: a customer file with the heading `community`, and 64500:100 in a prefix's row, which is meant for that row's routes. The row
then gets a rule at a BGP edge.
Right: the route carries the community, or `check` refuses the cell or says that it is not read, as it does for other columns.
With --control the heading is `communities`.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()])
cluster.edit(lambda _: f"customer,prefix,host_pps,{'communities' if CONTROL else 'community'}\nacme,198.18.0.0/16,200k,64500:100\n", "customers.csv")
if "communit" in (said := cluster.run("check")):
    finish(True, "`check` says: " + next(line for line in said.splitlines() if "communit" in line))
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the BGP session")
    cluster.add("198.18.0.7")
    need(router.flows, 10, "the route")
    has_it = "64500:100" in sh("gobgp", "global", "rib", "-a", "ipv4-flowspec")
    finish(has_it, f"`check` says nothing of the column, and the route {'has' if has_it else 'lacks'} the community")
