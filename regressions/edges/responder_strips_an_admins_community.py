"""A responder who repeats an admin's match removes that order and its community, with no `--replace`.

Input: an admin orders `udp src-port 123` on a host with the community 64500:100. A responder then adds the same match.
Right: the command would add nothing and is refused, or else the route keeps the community.
With --control the responder's match is `tcp dst-port 22`.
"""

from links_rig import *

HOST = "198.18.0.7"
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n", [bgp_edge()])
_, router = cluster.gobgp()
has_community = lambda: any("64500:100" in it for it in sent_routes().values())
with cluster:
    need(lambda: router.is_up, 20, "the BGP session")
    cluster.add(HOST, matches=["udp src-port 123"], communities=["64500:100"])
    need(has_community, 10, "the admin's route")
    code, _ = request(cluster, "POST", "/rules", {"target": HOST, "matches": ["tcp dst-port 22" if CONTROL else "udp src-port 123"]},
                      named_token(cluster, "ana", "--role", "responder"))
    time.sleep(3)
    finish(has_community(), f"the responder got a {code}, and the routes carry {list(sent_routes().values())}")
