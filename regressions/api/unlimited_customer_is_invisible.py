"""A customer whose limits are `unlimited` is missing from its link's warning, and `describe` calls it idle.

Input: a link at 98%, of which 70% go to acme, whose six limits are `unlimited`. Two other customers have the rest.
Right: the warning names acme as the busiest customer, and `describe` has its traffic. At the least neither is called complete.
With --control acme has limits that its traffic does not reach.
"""

from links_rig import *

others = wide_rows([("bolt", "198.19.0.0/24"), ("cole", "198.19.1.0/24")])
with link_cluster(others + "acme,198.18.0.0/16" + (",2M,20G,5M,50G,10M,100G" if CONTROL else ",unlimited" * 6) + "\n") as cluster:
    router = Exporter(cluster)
    time.sleep(7)
    router.streams = dict(enumerate([("198.18.0.7", 7000, NTP), ("198.19.0.7", 1400, NTP), ("198.19.1.7", 1400, {})]))
    alert = needs_warning(cluster)
    time.sleep(6)
    shown, own = cluster.run("rules", "show", alert["id"]), cluster.api("/describe?target=acme")
    print(shown, cluster.run("describe", "acme"), cluster.run("describe", "--link", "exchange"), sep="\n")
    print(cluster.run("rules", "add", "--link", "exchange", "--match", "udp src-port 123", "--dry-run"))
    named = re.findall(r"(?m)^(acme|bolt|cole) +(\d+%)", shown) or broken("the warning names no customer")
    packets = (own["described"] or {"traffic": {"packets": 0}})["traffic"]["packets"]
    finish((named[0][0] == "acme" and packets > 500_000) or not own["complete"],
           f"acme has 71% of the link; the warning names {', '.join(map(' '.join, named))}, and `describe` gives {packets // 1000} "
           f"of its 700 kpps with complete {own['complete']}")
