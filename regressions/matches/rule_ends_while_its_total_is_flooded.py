"""A customer has a total of 300 kpps and 180 kpps of usual traffic. Two hosts, whose limit is 200 kpps, get 560 kpps each, and then
160 kpps for good. That is under their own limits, but 1.67 times the total. The edge posts its drops and does not export them.

Right (R9, B19): no second is under every limit, so both rules stay. The control's floods are 160 kpps from the start, so that
their rules are the total's.
"""
from rules_rig import CONTROL, Cluster, broken, finish
from sites_rig import Site, World, customers
from stream_rig import HTTPS, UDP_A

sites = [Site(n, host_pps=200_000, subnet_pps=10**6, customer_pps=300_000) for n in range(3)]
for site in sites:
    site.customer = "acme"
usual, *flooded = sites
with Cluster(customers(sites)) as cluster:
    world = World(cluster, sites, hides=True)
    usual.play("https", usual.carpet(0), 180_000, HTTPS)
    for at, pps in ((10, 160_000 if CONTROL else 560_000), (16, 160_000)):
        world.at(at)
        for site in flooded:
            site.play("flood", [site.host(0, 9)], pps, UDP_A)
    world.at(25)
    before = {target: rule["id"] for target, rule in cluster.rules().items()}
    if len(before) != 2:
        broken(f"the floods got {before}")
    world.at(95)
    after = {target: rule["id"] for target, rule in cluster.rules().items()}
finish(before.items() <= after.items(), f"the rules were {before}, and 70 s later in the same flood {after}")
