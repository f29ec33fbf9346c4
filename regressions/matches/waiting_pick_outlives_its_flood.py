"""A waiting pick whose host has usual traffic never lapses. Total 300k; a host has 150k of HTTPS and 50k of other UDP, and 160k of flood from 14 to 20 s.
The flood then moves to another row. Blocking is paused from 10 to 45 s. --control: the usual traffic goes to another host.
Right (D11, L3): the first host, whose flood ended 25 s before, gets no rule, and no /24 does (L4). With --no-pause only the latter is judged.
"""
import sys
import threading

from rules_rig import CONTROL, Cluster, finish
from sites_rig import Site, World, customers
from stream_rig import HTTPS, UDP_A, UDP_B


def play(site):
    if site.n % 3 == 2 * CONTROL:
        site.play("https", [site.host(0, 7)], 150_000, HTTPS)
        site.play("service", [site.host(0, 7)], 50_000, UDP_B)
    if site.n % 3 < 2:
        world.at(14 + 6 * (site.n % 3))
        site.play("flood", [site.host(0, 7)], 160_000, UDP_A)
    if site.n % 3 == 0:
        world.at(20)
        site.end("flood")
sites = [Site(n, host_pps=10**7, subnet_pps=10**7, customer_pps=300_000) for n in range(12)]
for site in sites:
    site.customer = f"c{site.n // 3}"
with Cluster(customers(sites), collectors=2) as cluster:
    world = World(cluster, sites, routers=2)
    threading.Thread(target=world.run, args=([(site, play) for site in sites],), daemon=True).start()
    for at, paused in ((10, True), (45, False)) * ("--no-pause" not in sys.argv):
        world.at(at)
        cluster.must("/pause", {"paused": paused}, "PUT")
    world.at(51)
    rules = list(cluster.rules())
    print("\n".join(site.story() for site in sites[:3]))
stale = [it for it in rules if int(it.split(".")[1]) % 3 != 1 and "--no-pause" not in sys.argv]
wide = [it for it in rules if not it.endswith("/32")]
finish(not stale + wide, f"wider than the flooded host: {wide}; rules with no flood for 25 s: {stale}; all: {rules}")
