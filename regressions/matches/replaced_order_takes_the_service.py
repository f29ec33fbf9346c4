"""When an operator replaces an order that was stopping a flood, the flood's automatic matches take the service too.

Input: eight hosts with host_pps 100k, 20k of HTTPS and 15k of QUIC. An order drops `udp`, and a UDP flood of 250k with other ports begins 2 s later. The router exports
what is dropped. After 30 s the order is replaced by one for `icmp`. With --withdrawn the rule is withdrawn with no suppression.
Right: the flood is stopped and the QUIC spared, as it was in the last calm seconds (docs/detection.md, K4). With --control the order runs out by itself.
"""
import sys

from rules_rig import CONTROL, Cluster, broken, finish
from sites_rig import Site, World, customers
from stream_rig import HTTPS, QUIC, UDP_A


def play(site):
    host = site.host(0, 7)
    site.play("web", [host], 20_000, HTTPS)
    site.play("quic", [host], 15_000, QUIC)
    world.at(15 + site.n * 0.1)
    rule = site.order(host, matches=["udp"], expires_in_s=30 if CONTROL else 3600)
    world.at(17 + site.n * 0.1)
    site.play("flood", [host], 250_000, UDP_A)
    world.at(45 + site.n * 0.1)
    if "--withdrawn" in sys.argv:
        cluster.withdraw(rule, 0)
    elif not CONTROL:
        site.order(host, matches=["icmp"], replace=True)


sites = [Site(n) for n in range(8)]
with Cluster(customers(sites)) as cluster:
    world = World(cluster, sites)
    world.run([(site, play) for site in sites])
    world.at(58)
    hit = [site for site in sites if site.streams["quic"].by[0]]
    print("\n".join(site.story() for site in hit[:1]))
any(site.leak for site in sites) and broken("a flood passes")
finish(not hit, f"the QUIC is dropped on {len(hit)} of {len(sites)} hosts, 12 s after the order went")
