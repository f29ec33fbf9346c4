"""Plays floods of varied packets on hosts with services, in flow records of one or several packets, and judges the filters by the real packets.

usage: python3 collateral.py PATH/TO/floodwall [--seed N] [--sites N] [--vector NAME]

Each site is a /24 with one or eight flooded hosts. Every vector can be told from the services by its headers.
"""

import argparse
import ipaddress
import random
import struct
import sys
import time

from load_rig import NOW, PROTOCOLS, RATE, Cluster, Traffic
from stream_rig import dropper, parsed

LIMIT, WARM, FLOOD, APART = 100_000, 12, 8, 2
# The protocol, the source and destination ports (0 for any), the flags, and the least and greatest length.
SERVICES = {"https": ("tcp", 0, 443, 16, 52, 600), "quic": ("udp", 0, 443, 0, 70, 600)}
VECTORS = {"long quic": ("udp", 0, 443, 0, 1100, 1300), "tiny quic": ("udp", 0, 443, 0, 29, 44), "dns": ("udp", 53, 0, 0, 900, 1500), "one port": ("udp", 0, 9999, 0, 60, 1400),
           "syn": ("tcp", 0, 443, 2, 60, 60), "long syn": ("tcp", 0, 443, 2, 940, 940), "ecn syn": ("tcp", 0, 443, 0xC2, 52, 52), "syn-ack": ("tcp", 80, 0, 18, 44, 60),
           "reset": ("tcp", 0, 443, 20, 40, 40), "long push": ("tcp", 0, 443, 24, 1200, 1400)}


def flow(rng, kind, packets=1):
    protocol, sport, dport, flags, *lengths = kind
    sport, dport = (port or rng.randrange(20000, 65000) for port in (sport, dport))
    return [(protocol, sport, dport, flags, rng.randint(*lengths)) for _ in range(packets)]


def stream(rng, hosts, pps, kind, several):
    """For Traffic.play. Each host gets `pps`, and the share `several` of the records have two to four packets."""
    owed, turn = 0, 0

    def records(_):
        nonlocal owed, turn
        owed, out = owed + pps * len(hosts) / RATE / 100, []
        while owed > 0:
            packets = flow(rng, kind, rng.randint(2, 4) if rng.random() < several else 1)
            (protocol, sport, dport, flags, _), owed, turn = packets[0], owed - len(packets), turn + 1
            out.append(rng.randrange(11 << 24, 126 << 24).to_bytes(4, "big") + hosts[turn % len(hosts)].packed + NOW
                       + struct.pack("!BBHHIII", PROTOCOLS[protocol], flags, sport, dport, len(packets), sum(it[4] for it in packets), RATE))
        return out

    return records


def judge(rng, site, filters, rules):
    share = lambda host, kind: sum(bool(dropper(filters, host, *flow(rng, kind))) for _ in range(40)) / 40
    own, host = {target: matches for net, target, _, matches in filters if net.overlaps(site["net"])}, site["hosts"][0]
    harm = {name: share(host, kind) for name, kind in SERVICES.items()}
    said = next((it["collateral"] for it in rules if it["target"] == f"{host}/32"), None)
    breaches = {"B13 K4: the flood passes": (1 - share(host, VECTORS[site["vector"]])) * site["times"] > 1.5,
                "D14 D29: a rule is too wide": any(not it.endswith("/32") for it in own),
                "B27 K4: a service is dropped": max(harm.values()) > 0.5,
                "K5: collateral is wrong": said is not None and abs(said - sum(harm.values()) / len(harm)) > 0.3}
    breaches = [promise for promise, is_broken in breaches.items() if is_broken]
    if breaches:
        print(breaches, {**site, "hosts": len(site["hosts"])}, harm, said, {key: own.get(key) for key in (f"{host}/32", str(site["net"]))})
    return bool(breaches)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--vector", choices=VECTORS)
    options = parser.parse_args()
    rng, wrong = random.Random(options.seed), 0
    nets = [ipaddress.ip_network(f"198.18.{n}.0/24") for n in range(options.sites)]
    sites = [{"net": net, "hosts": [net[9 + k] for k in range(rng.choice([1, 8]))], "vector": options.vector or list(VECTORS)[n % len(VECTORS)],
              "times": rng.choice([2.5, 4, 10]), "several": rng.choice([0, 0.1, 0.1, 0.8])} for n, net in enumerate(nets)]
    with Cluster(f"customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,{LIMIT},{5 * LIMIT},1G\n") as cluster:
        traffic, begin = Traffic(cluster, "198.18.255.1"), time.time() + 6
        for at, step, n in sorted((APART * n + at, step, n) for n in range(len(sites)) for step, at in enumerate((0, WARM, WARM + FLOOD))):
            time.sleep(max(0, begin + at - time.time()))
            site = sites[n]
            if step == 0:
                for name, kind in SERVICES.items():
                    traffic.play((n, name), stream(rng, site["hosts"], 0.15 * LIMIT, kind, site["several"]))
            elif step == 1:
                traffic.play((n, "flood"), stream(rng, site["hosts"], site["times"] * LIMIT, VECTORS[site["vector"]], site["several"]))
            else:
                filters = [it for it in parsed(cluster.filters().values()) if it[0].overlaps(site["net"])]
                wrong += judge(rng, site, filters, cluster.ask("controller-0", "/api/v1/rules")[1]["rules"])
                for name in (*SERVICES, "flood"):
                    traffic.end((n, name))
    print(f"{wrong} of {len(sites)} sites had a breach; the router was up to {traffic.worst_lag:.2f} s late")
    return int(wrong > 0)


if __name__ == "__main__":
    sys.exit(main())
