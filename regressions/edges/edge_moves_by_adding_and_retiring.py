"""A move from nftables to FlowSpec lets no packet through, and leaves nothing behind.

Input: an nftables edge drops 198.18.0.7. As docs/edges.md says, an enforcer with a BGP edge is added on the same machine,
and the first is retired once the rule is `installed` at both. With --control the first is not retired.

Right: every packet is dropped by one edge or the other, and a retired enforcer's table ends up with no filter.
"""

from edges_rig import *

own_network()
wire, leaked = Wire(), 0
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", ['{ kind = "nftables" }'])
_, router = cluster.gobgp()


def watch():
    global leaked
    while True:
        leaked += wire.passes("198.18.0.7") and router.verdict("198.18.0.7") == "pass"
        time.sleep(0.01)


with cluster:
    cluster.add("198.18.0.7")
    need(lambda: wire.passes("198.18.0.8") and not wire.passes("198.18.0.7") and router.is_up, 20, "the first block")
    threading.Thread(target=watch, daemon=True).start()
    cluster.cli("add", "enforcer")
    cluster.set_edge(1, bgp_edge())
    cluster.cli("reload")
    cluster.start("enforcer-1")
    need(lambda: re.search(r"enforcer-1 +installed", cluster.run("rules", "show", "198.18.0.7")), 30, "the new edge")
    if not CONTROL:
        cluster.cli("retire", "enforcer-0")
        cluster.cli("reload")
    is_clear = wait_for(lambda: "198.18.0.7" not in sh("nft", "list", "ruleset"), 15)
    time.sleep(1)
    count = leaked
finish(not count and is_clear != CONTROL, f"{count} packets were dropped by neither edge; nftables is {'clear' if is_clear else 'not clear'}")
