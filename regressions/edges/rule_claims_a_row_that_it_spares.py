"""A rule is listed as dropping everything with no exception, and `explain` says so of an address whose packets all pass.

Input: an nftables edge. acme's /16 drops, and its /26 inside has `rate-limit`. An operator drops `udp src-port 123` to the /24, and
later blocks the /24 whole, which spares the /26. With --control only the second command is given.
Right: a rule's `matches` are its whole filter and `except` lists what it spares (K1, R19), and `explain` is true (A10).
"""

from edges_rig import *

HOST = "198.18.0.70"
own_network()
wire = Wire()
with Cluster("customer,prefix,host_pps,action\nacme,198.18.0.0/16,200k,\nacme,198.18.0.64/26,200k,rate-limit 500M\n", ['{ kind = "nftables" }']) as cluster:
    CONTROL or cluster.add("198.18.0.0/24", matches=["udp src-port 123"])
    cluster.add("198.18.0.0/24")
    need(lambda: not wire.passes("198.18.0.7") and cluster.rules()["198.18.0.0/24"]["state"] == "installed", 10, "the block")
    rule, verdict = cluster.rules()["198.18.0.0/24"], cluster.api("/explain/" + HOST)["verdict"]
    passes = wire.passes(HOST) and wire.passes(HOST, protocol=6)
    is_listed = rule["except"] or rule.get("only_ordered")
    finish(not passes or (is_listed and "which matches all" not in verdict),
           f"TCP and UDP to {HOST} {'pass' if passes else 'are dropped'}; the rule matches {rule['matches_text']!r} except {rule['except']}; explain: {verdict}")
