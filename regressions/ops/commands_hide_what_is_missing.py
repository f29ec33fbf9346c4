"""Commands say "None." of a customer that does not exist, and "no rule" of an address inside a rule.

Input: acme's /24 is blocked. `attacks`, `incidents` and `export --summary` ask about "Acme", and `rules show` about one of those addresses.
Right: the first three say that there is no such customer, and the last names the rule.
With --control they ask about acme, and about the /24.
"""

from edges_rig import *

own_network()
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
    cluster.add("198.18.1.0/24")
    rule, name = need(cluster.rules, 10, "the rule")["198.18.1.0/24"], "acme" if CONTROL else "Acme"
    asked = [("attacks",), ("incidents",), ("export", "--summary")]
    denied = [it[0] for it in asked if "no customer is named" in cluster.run(*it, "--customer", name)]
    shown = cluster.run("rules", "show", "198.18.1.0/24" if CONTROL else "198.18.1.7")
    finish(len(denied) == 3 * (not CONTROL) and rule["id"] in shown,
           f"{denied} say that no customer is named {name}; `rules show` says {shown.splitlines()[0]!r}")
