"""Real packets through an nftables edge, of which a switch samples one in ten by sFlow."""

from packets_rig import *


def datagram(port, size, whose, sport=None):
    return ip(stranger(), HOST, 17, udp(sport or high_port(), port, size), whose)


def callers():
    """20 ms of a service on UDP port 4500, before each packet is sent ten times."""
    return [datagram(4500, random.randrange(40, 600), USUAL)]


class Sampled:
    def __init__(self):
        self.cluster, self.switch, self.line = router(), rig.Sflow(), Line()
        address, port = self.cluster.nodes["collector-0"]["flows"].split(":")
        self.cluster.flows = (address, int(port))
        self.sent, self.passed = collections.Counter(), collections.Counter()
        self.packets, self.on_wire = callers, lambda packet: packet

    def start(self):
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        for _ in rig.ticks(600):
            packets = self.packets()
            samples = [self.switch.sample([rig.raw_header(rig.ethernet(it)[:128], len(it) + 18)], rate=10) for it in packets]
            for first in range(0, len(samples), 7):
                self.switch.send(self.cluster, self.switch.datagram(samples[first:first + 7]))
            self.passed += self.line.send([self.on_wire(it) for it in packets] * 10)
            self.sent += collections.Counter([it[8] for it in packets] * 10)

    def shares(self, seconds=3):
        """How much of the service and of the flood passes."""
        sent, passed = self.sent.copy(), self.passed.copy()
        time.sleep(seconds)
        return [(self.passed[it] - passed[it]) / max(1, self.sent[it] - sent[it]) for it in (USUAL, FLOOD)]

    def matches(self):
        return self.cluster.rules().get(HOST + "/32", {}).get("matches_text")
