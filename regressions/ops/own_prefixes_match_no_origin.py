"""The carrier's own prefixes match no `origin_as` over iBGP, so their rows are removed while they are announced.

Input: a customer for the carrier's own services, whose `*` row has the carrier's AS as its `origin_as`. A router announces its prefix
over iBGP, where a route from inside the AS has an empty path. `--keep-missing` is 6 s.
Right: the origin of such a route is the session's own AS, as RFC 6811 has it, so the row stays and a flood on it is blocked.
With --control the prefix comes from another AS, which the `*` row names.
"""

from feed_rig import *

own_network()
origin, path = (64510, "bgp_path.prepend(64510);") if CONTROL else (64500, "")
with Cluster(f"customer,prefix,host_pps,origin_as\nservices,*,200k,{origin}\nservices,198.18.2.0/24,,\nacme,198.18.0.0/24,200k,\n") as cluster:
    feed(cluster, neighbours(8))
    need(Bird(cluster, 8, {"198.18.2.0/24": path}).is_up, 30, "the session")
    need(lambda: "198.18.2.0/24" in gobgp("global", "rib"), 10, "the route")
    sync = follow(cluster, "--keep-missing", "6s")
    time.sleep(16)
    print(sync.log())
    judge_row(cluster, "198.18.2.0/24", "198.18.2.7", "while its prefix is announced")
