"""A game server and its flood, behind one BGP edge that drops exactly what its filter's matches hit.

The server gets 60 kpps of UDP in 150 bytes from CLIENTS, under host_pps 100k. For SECONDS it also gets 200 kpps in 1,400 bytes from
ATTACKERS, to the same port.
"""

import random

import rig
from edges_rig import *

VICTIM, CLIENTS, ATTACKERS, SECONDS = "198.18.0.7", "100.64.", "100.65.", 10
HEAD = "customer,prefix,host_pps,host_bps\n"


def is_hit(match, flow):
    fields = {"src_port": flow[7], "dst_port": flow[11], "length": flow[1]}
    return (match["protocol"] == "udp" and not match.get("fragment")
            and all(match[name][0] <= value <= match[name][1] for name, value in fields.items() if match.get(name))
            and ipaddress.ip_address(flow[8]) in ipaddress.ip_network(match.get("src") or "0.0.0.0/0"))


class Siege(Cluster):
    """The router `exports` what it drops, or `posts` it, or does both or neither. `dropped` is the true number of packets."""

    def __init__(self, exports, posts):
        own_network()
        super().__init__(HEAD + "acme,198.18.0.0/24,100k,100G\n",
                         [bgp_edge(more="flowspec = {}" + ", exports_discarded = true" * exports)])
        self.gobgp()
        self.exports, self.posts, self.matches, self.dropped, self.dropped_bytes = exports, posts, [], 0, 0
        host, port = self.nodes["collector-0"]["flows"].split(":")
        self.flows = (host, int(port))

    def route(self):
        router, chance = rig.Templated(10), random.Random(1)
        for tick, _ in rig.ticks(3600, 0.05):
            flood = [(ATTACKERS, 1400)] * 10 * (self.onset <= time.time() < self.onset + SECONDS)
            flows = [router.flow(VICTIM, 1, size, more={8: f"{network}{chance.randrange(256)}.9", 7: chance.randrange(32768, 61000), 11: 27015})
                     for network, size in [(CLIENTS, 150)] * 3 + flood]
            hit = [flow for flow in flows if any(is_hit(match, flow) for match in self.matches)]
            self.dropped += 1000 * len(hit)
            self.dropped_bytes += 1000 * sum(flow[1] for flow in hit)
            flows = [flow for flow in flows if self.exports or flow not in hit]
            sets = [router.template(), router.rate(1000)] if tick % 20 == 0 else []
            router.send(self, router.datagram(*sets, *[router.data(flows)] if flows else []))

    def filter(self):
        posted = (0, 0)
        for tick, _ in rig.ticks(3600, 0.05):
            self.matches = (self.filters() or {}).get(VICTIM + "/32", {}).get("matches", [])
            if self.posts and tick % 20 == 0:
                (packets, size), posted = posted, (self.dropped, self.dropped_bytes)
                drops = [{"target": VICTIM + "/32", "packets": posted[0] - packets, "bytes": posted[1] - size}]
                self.ask("enforcer-0", "/api/v1/drops", {"drops": drops})

    def play(self):
        """Returns the attack's record, eight seconds after the flood."""
        self.onset = int(time.time()) + 16
        for job in (self.route, self.filter):
            threading.Thread(target=job, daemon=True).start()
        time.sleep(self.onset + SECONDS + 8 - time.time())
        rule = self.rules().get(VICTIM + "/32") or broken("the flood got no rule")
        if not self.dropped or rule["collateral"] != 0:
            broken(f"the filter dropped nothing, or did not spare the clients: {rule['matches_text']}")
        return self.api(f"/attacks/{rule['id']}")
