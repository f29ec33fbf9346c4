"""`explain` says that an address is blocked, with no reservation, while no edge carries its rule.

Input: the only edge is BGP FlowSpec, and its GoBGP is not running. The enforcer runs. A flood gets a rule, which stays pending.
Right: `explain` does not say blocked, or says that edges lack the rule.
With --control the edge is the simulated one.
"""

import socket

from answers_rig import *

VICTIM = "198.18.0.7"


def main():
    cluster, closed = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\n"), socket.socket()
    closed.bind(("127.0.0.1", 0))
    if not CONTROL:
        bgp = f'edge.kind = "bgp"\nedge.api = "127.0.0.1:{closed.getsockname()[1]}"\nedge.flowspec = {{}}'
        edit(cluster.dir + "/floodwall.toml", 'role = "enforcer"', 'role = "enforcer"\n' + bgp)
        cluster.wait_ready = lambda: until(cluster.leader, 30, "an election")
    with cluster:
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 10
        traffic.play("flood", pace([VICTIM], "udp", 500, onset, onset + 60))
        sleep_until(onset + 15)
        fw(cluster, "rules", "show", VICTIM)
        fw(cluster, "explain", VICTIM)
        [rule], said = must(cluster, "/rules")["rules"], must(cluster, "/explain/" + VICTIM)
        edges = rule["live"]["edges_installed"]
        return edges > 0 or not said["blocked"] or "edge" in said["verdict"], (
            f"the rule is {rule['state']} at {edges} of 1 edges; explain has blocked: {said['blocked']}, {said['verdict']!r}")


judged(main)
