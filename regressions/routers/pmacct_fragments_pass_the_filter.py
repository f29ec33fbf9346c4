"""A fragmented DNS reflection that real pmacct exports must be stopped at a real edge.

Input: pmacctd's nfprobe (IPFIX, 1 in 5, timeouts of 1 s) watches a link, and an nftables edge forwards the same packets.
An IPv4 and an IPv6 host each get 4,000-byte DNS answers, four fragments each, at 4,000 packets a second for 25 s. Their
limit is 1,000. pmacct tracks fragments, so it reports the later ones under their datagram's ports.
Right: in the last 10 s the edge forwards less than the limit to each (INTERFACE.md: "what it leaves is under the limit").
With --control the exporter is pmacct's sfprobe, which sends the packets' own headers.
"""

import time

import edges_rig
import probes_rig
import rig
from edges_rig import CONTROL

HOSTS = ["198.18.0.7", "2001:db8:100::7"]
CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,1000\nacme,2001:db8:100::/40,1000\n"
PLUGIN = ("plugins: sfprobe; sfprobe_receiver: TO" if CONTROL else
          "plugins: nfprobe; nfprobe_receiver: TO; nfprobe_version: 10; nfprobe_timeouts: maxlife=1:expint=1:udp=1")

probes_rig.own_network("pmacctd", "nft")
wire = edges_rig.Wire()
with edges_rig.Cluster(CUSTOMERS, ['{ kind = "nftables" }']) as cluster, probes_rig.Probe(cluster, "pmacctd sampling_rate: 5; " + PLUGIN) as probe:
    time.sleep(2)
    passed, ident = dict.fromkeys(HOSTS, 0), 0
    for tick, elapsed in rig.ticks(25):
        for host in HOSTS:
            for _ in range(20):
                ident += 1
                for packet in probes_rig.udp(host, sport=53, size=4000, ident=ident):
                    probe.send(packet)
                    passed[host] += elapsed >= 15 and probes_rig.forwarded(wire, packet)
    rules = {target: (rule["state"], rule["protocols"], rule.get("signatures")) for target, rule in cluster.rules().items()}
if len(rules) < 2:
    rig.broken(f"the floods got no rules: {rules}")
rig.finish(max(passed.values()) / 10 < 1000, f"of 4,000 packets a second the edge forwards {[n // 10 for n in passed.values()]}, "
           f"against a limit of 1,000, under {rules}")
