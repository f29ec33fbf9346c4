"""A flood of 2,700-byte UDP datagrams in fragments of 572 bytes, at five times the limit. The manual's pmacct nfprobe samples 1 in 10,
and reports every fragment under its datagram's ports. The edge is GoBGP, whose router is judged by the routes that it holds.

Right: what the routes leave is under the limit. In the control, the fragments are of 1,500 bytes.
With NFT=1 the edge is nftables, with SYN=1 the datagrams are SYNs, RATE sets the sampling, and VERSION=5 the format."""
import itertools

from packets_rig import *

NFT, STEP = os.environ.get("NFT"), 1480 if CONTROL else 552
PROTOCOL = 6 if os.environ.get("SYN") else 17


def flood():
    while True:
        source, ident = stranger(), random.randrange(65536)
        body = udp(53, 443, 5 * STEP) if PROTOCOL == 17 else tcp(53, 443, SYN, 5 * STEP)
        for at in range(0, len(body), STEP):
            yield ip(source, HOST, PROTOCOL, body[at:at + STEP], FLOOD, ident, at, at + STEP < len(body))


def usual():
    return web_visitor() if random.random() < 0.5 else ip(stranger(), HOST, 17, udp(high_port(), 443, random.randrange(40, 1300)), USUAL)


own_network()
cluster = Cluster(f"customer,prefix,host_pps\nacme,198.18.0.0/16,{LIMIT // 2}\n", [NFTABLES if NFT else bgp_edge(more="flowspec = {}, exports_discarded = true")])
line, (_, peer), packets, passed = Line(), cluster.gobgp(), flood(), collections.Counter()
with cluster:
    need(lambda: peer.is_up, 30, "the session")
    pmacct(cluster, source=f"pcap_interface: outside\nsampling_rate: {os.environ.get('RATE', 10)}", version=os.environ.get("VERSION", "10"))
    for _, elapsed in rig.ticks(55):
        hostile = list(itertools.islice(packets, 100 * (elapsed >= 15)))
        came = line.send([usual() for _ in range(6)] + hostile)[FLOOD]
        lets = lambda is_later: peer.verdict(HOST, PROTOCOL, 53, SYN, is_later, size=STEP + 20) == "pass"
        passed[int(elapsed)] += came if NFT else len(hostile) * (lets(False) + 4 * lets(True)) // 5
    rule = cluster.rules().get(HOST + "/32") or broken("the flood got no rule")
    print([passed[it] for it in range(15, 55)], cluster.run("rules"), cluster.api("/problems")["problems"])
    over = sum(it >= LIMIT // 2 for it in passed.values())
    finish(over <= 5, f"over the limit passed in {over} of 40 s, and {passed[54]} of 5000 packets in the last; the rule is {rule['state']} with {rule['matches_text']}")
