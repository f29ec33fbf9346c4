"""The carrier's own route keeps none of its rows if it lies inside another customer's row.

Input: the carrier's services have a /24 inside acme's /16, and its AS as their `origin_as`. A router announces a /23 around that
/24 over iBGP, with an empty path. `--keep-missing` is 6 s.
Right: the /24 stays, and acme loses no address to a route that the carrier may have made on its behalf.
With --control the route is the /24 itself.
"""

from feed_rig import *

own_network()
route, wanted = "198.18.2.0/24" if CONTROL else "198.18.2.0/23", {"198.18.2.0/24": "services", "198.18.0.0/16": "acme"}
with Cluster("customer,prefix,host_pps,origin_as\nservices,*,200k,64500\nservices,198.18.2.0/24,,\nacme,198.18.0.0/16,200k,\n") as cluster:
    feed(cluster, neighbours(8))
    need(Bird(cluster, 8, {route: ""}).is_up, 30, "the session")
    need(lambda: route in gobgp("global", "rib"), 10, "the route")
    sync = follow(cluster, "--keep-missing", "6s")
    time.sleep(16)
    print(sync.log())
    finish(owners(cluster) == wanted, f"the rows are {owners(cluster)}")
