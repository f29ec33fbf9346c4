"""A period report counts an attack on a customer who only got a prefix while the former owner's rule stood.

Input: a host of acme's gets 500 kpps of NTP for 4 s, and is blocked. Eight seconds after the flood, the host's /24 is given to
bolt, who never gets a packet. The rule ends by itself. `/summary` is read for bolt and for all customers.
With --control the /24 changes hands after the rule has ended.

Right: there was one attack. Bolt's report has none, and the carrier's has one.
"""

from answers_rig import *

HEAD = "customer,prefix,host_pps\nacme,198.18.200.0/24,200k\nbolt,198.19.0.0/24,300k\n"


def main():
    with Cluster(HEAD + "acme,198.18.9.0/24,200k\n") as cluster:
        traffic = Traffic(cluster, "198.18.200.1")
        time.sleep(6)
        traffic.play("flood", [record("198.18.9.9", samples=5, size=468, ports=(123, 40000))])
        until(lambda: must(cluster, "/rules")["rules"], 8, "a rule")
        time.sleep(4)
        traffic.end("flood")
        time.sleep(8)
        steps = [lambda: reload(cluster, HEAD + "bolt,198.18.9.0/24,300k\n"),
                 lambda: until(lambda: not must(cluster, "/rules")["rules"], 100, "the rule's end")]
        for step in reversed(steps) if CONTROL else steps:
            step()
        time.sleep(8)
        bolt, everyone = (must(cluster, "/summary" + query)["summary"] for query in ("?customer=bolt", ""))
        print(fw(cluster, "report", "--customer", "bolt").stdout, must(cluster, "/attacks?customer=bolt"))
    return (bolt["attacks"], everyone["attacks"]) == (0, 1), (
        f"bolt, who got no packet, has {bolt['attacks']} attacks with the outcomes {bolt['outcomes']} and the vectors "
        f"{[it['key'] for it in bolt['vectors']]}; the carrier has {everyone['attacks']} for one flood")


judged(main)
