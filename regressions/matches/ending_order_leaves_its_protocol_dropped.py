"""A vector that begins as an order runs out gets that order's innocent traffic an automatic match, in another protocol.

Input: 24 hosts with host_pps 100k, 20k of HTTPS, 15k of QUIC and a blocked NTP flood. An operator drops `tcp` for 15 s. A second UDP vector begins between 4 s before the order's
end and 2 s after it. The router exports what is dropped. Each replica (with --one, only the first) restarts in turn early in the order.
Right: TCP was never flooded, and passes once the order has ended (D17, K4, K17). With --control nothing restarts.
"""
import sys
import threading

from rules_rig import CONTROL, Cluster, finish
from sites_rig import Site, World, customers
from stream_rig import HTTPS, NTP, QUIC, UDP_B


def play(site):
    host = site.host(0, 7)
    site.play("web", [host], 20_000, HTTPS)
    site.play("quic", [host], 15_000, QUIC)
    world.at(14)
    site.play("first", [host], 250_000, NTP)
    world.at(19)
    "--no-order" in sys.argv or site.order(host, protocols=["tcp"], expires_in_s=15)
    world.at(30 + site.n / 4)
    site.play("second", [host], 250_000, UDP_B)


sites = [Site(n) for n in range(24)]
with Cluster(customers(sites)) as cluster:
    world = World(cluster, sites)
    threading.Thread(target=world.run, args=([(site, play) for site in sites],), daemon=True).start()
    for n, name in enumerate(cluster.role("aggregator")[:0 if CONTROL else 1 if "--one" in sys.argv else 3]):
        world.at(20 + 2 * n)
        cluster.restart(name)
    world.at(48)
    hit = [site for site in sites if site.streams["web"].by[0]]
    print("\n".join(site.story() for site in hit[:1]))
finish(not hit, f"the HTTPS is dropped on {len(hit)} of {len(sites)} hosts, 14 s after the order's end")
