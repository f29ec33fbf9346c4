"""A flood's second vector gets a service dropped that began during the attack, even in another protocol, and `collateral` stays 0.

Input: host_pps 100k, one steady router that exports what is dropped, no fault. A host with 20k of HTTPS gets a flood of 250k. From 15 s later it also has 35k of
game traffic (UDP), which passes for 30 s. Then a second vector of 250k begins: ICMP on half of the hosts, and UDP of another shape on the others.
Right: both vectors are stopped and the game is spared, since it has not risen against its last seconds (D17, K4, K5, docs/detection.md).
With --control the game is there from the start.
"""
import sys

from rules_rig import CONTROL, Cluster, broken, finish
from sites_rig import Site, World, customers
from stream_rig import HTTPS, ICMP, SYN, UDP_A, UDP_B

GAME = ("udp", 50009, 27015, 0, 200)


def play(site):
    host, (first, second) = [site.host(0, 7)], [(SYN, ICMP), (UDP_A, UDP_B)][site.n % 2]
    site.play("web", host, 20_000, HTTPS)
    for at, *stream in sorted([(12, "first", 250_000, first), (0 if CONTROL else 27, "game", 35_000, GAME), (57, "second", 250_000, second)]):
        world.at(at + site.n * 0.1)
        site.was_spared = "game" in site.streams and not site.streams["game"].by[0]
        site.play(stream[0], host, *stream[1:])


sites = [Site(n) for n in range(8)]
with Cluster(customers(sites)) as cluster:
    world = World(cluster, sites, hides="--hides" in sys.argv)
    world.run([(site, play) for site in sites])
    world.at(70)
    rules, hit = cluster.rules(), [site for site in sites if site.streams["game"].by[0]]
    print("\n".join(site.story() for site in hit[:2]))
    said = [rules[site.host(0, 7) + "/32"]["collateral"] for site in hit]
all(site.was_spared and not site.leak for site in sites) or broken("the game was hit before the second vector, or a flood passes")
finish(not hit, f"the game is dropped on {len(hit)} of {len(sites)} hosts, 12 s after the second vector; collateral {said}")
