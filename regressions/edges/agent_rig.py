"""An sFlow agent that samples one in two of the real packets that it is shown, and sends them at once."""
from packets_rig import *


class Agent(rig.Sflow):
    def __init__(self, cluster):
        super().__init__()
        host, port = cluster.nodes["collector-0"]["flows"].split(":")
        self.flows, self.waiting = (host, int(port)), []

    def show(self, packets):
        frames = [rig.ethernet(it).ljust(60, b"\0") for it in packets[::2]]
        samples = [self.sample([rig.raw_header(frame[:128], len(frame) + 4)], rate=2) for frame in frames]
        for at in range(0, max(1, len(samples)), 7):
            self.send(self, self.datagram(samples[at:at + 7]))

    def show_shuffled(self, packets):
        """For lists of any length and order. An odd packet waits for the next call."""
        self.waiting += packets
        random.shuffle(self.waiting)
        even = len(self.waiting) // 2 * 2
        self.show(self.waiting[:even])
        del self.waiting[:even]
