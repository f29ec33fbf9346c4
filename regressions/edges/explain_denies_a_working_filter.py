"""`explain` says `blocked: false` while the only edge drops the flood, if the rule's widening has no room there.

Input: a FlowSpec edge with a budget of 10 routes. A UDP flood gets a rule. Operators' rules take the other routes. A TCP flood joins.
Right: `blocked` stays true while the edge lists the rule's filter.
With --control there is no TCP flood.
"""
import time

from edges_rig import CONTROL, Cluster, bgp_edge, broken, finish, need, own_network
from load_rig import Traffic, record

own_network()
HOST = "198.18.0.7"
c = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\nbolt,198.19.0.0/16,100k\n", edges=[bgp_edge()], settings={"budget": 10})
c.gobgp()
with c:
    traffic = Traffic(c, "198.18.0.100")
    time.sleep(6)
    traffic.play("udp", [record(HOST, samples=4)])
    need(lambda: HOST + "/32" in c.filters(), 10, "the filter")
    for n in range(3):
        c.add(f"198.19.{n * 64}.1", protocols=["tcp", "udp", "gre"])
    time.sleep(2)
    if not CONTROL:
        traffic.play("tcp", [record(HOST, "tcp", samples=4)])
    time.sleep(15)
    held, said = c.filters(), c.api("/explain/" + HOST)
if HOST + "/32" not in held:
    broken(f"the edge has {held}; {said['verdict']}")
finish(said["blocked"], f"the edge drops {held[HOST + '/32']['protocols']}; blocked: {said['blocked']}; {said['verdict']}")
