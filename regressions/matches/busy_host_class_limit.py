"""On a busy host, a flood over a limit on one protocol gets that protocol's service dropped, with a `collateral` near zero.

Input: 16 hosts with host_pps 3M and udp_pps 100k (worth 100), behind one steady IPFIX router that exports what is dropped. Each has 1M pps of HTTPS and
15k of QUIC for 20 s, and then 250k of UDP with other ports and another length. No fault. With --syn the limit is syn_pps, and the flood is SYNs to another port.
Right: the flood is stopped and the service spared (K4, K6, B27). With --control the HTTPS is 20k.
"""
import sys

from rules_rig import CONTROL, Cluster, finish
from sites_rig import Site, World, customers
from stream_rig import HTTPS, QUIC, SYN, UDP_A

limit, service, flood = ("syn_pps", ("tcp", 50002, 443, 2, 72), SYN) if "--syn" in sys.argv else ("udp_pps", QUIC, UDP_A)
sites = [Site(n, host_pps=3_000_000, subnet_pps=10**8, **{limit: 100_000}) for n in range(16)]
with Cluster(customers(sites)) as cluster:
    world = World(cluster, sites)
    for site in sites:
        site.play("web", [site.host(0, 7)], 20_000 if CONTROL else 300_000 if "--lighter" in sys.argv else 1_000_000, HTTPS)
        site.play("service", [site.host(0, 7)], 50_000 if "--more" in sys.argv else 15_000, service)
    for site in sites:
        world.at(20 + site.n * 0.3)
        site.play("flood", [site.host(0, 7)], 250_000, flood)
    world.at(40)
    rules = cluster.rules()
    hit = [site for site in sites if site.streams["service"].by[0] or site.streams["web"].by[0] or site.leak]
    print("\n".join(site.story() for site in hit[:3]))
    said = [rules.get(site.host(0, 7) + "/32", {}).get("collateral") for site in hit]
finish(not hit, f"{len(hit)} of {len(sites)} services are dropped 13 s or more into their floods; collateral {said}; router at most {world.traffic[0].worst_lag:.2f} s late")
