"""A flood that grows slowly gets its whole protocol dropped for good, though the routers export what they drop.

Input: 16 hosts with host_pps 100k, 20k of HTTPS and 15k of QUIC. UDP with other ports and another length grows by 2k a second for 40 s, and is then 400k. No fault.
Right: 15 s later the flood is stopped and the QUIC is spared (K4, K10, B27). With --control the flood is 400k at once.
"""
from rules_rig import CONTROL, Cluster, finish
from sites_rig import Site, World, customers
from stream_rig import HTTPS, QUIC, UDP_A


def play(site):
    host = [site.host(0, 7)]
    site.play("web", host, 20_000, HTTPS)
    site.play("quic", host, 15_000, QUIC)
    site.play("flood", host, 0, UDP_A)
    for second in range(1, 42):
        world.at(12 + second + site.n * 0.06)
        site.streams["flood"].pps = 400_000 if CONTROL or second > 40 else 2000 * second


sites = [Site(n) for n in range(16)]
with Cluster(customers(sites)) as cluster:
    world = World(cluster, sites)
    world.run([(site, play) for site in sites])
    world.at(69)
    hit = [site for site in sites if site.streams["quic"].by[0]]
    print("\n".join(site.story() for site in hit[:2]))
finish(not hit, f"the QUIC is dropped on {len(hit)} of {len(sites)} hosts")
