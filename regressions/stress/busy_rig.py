"""A cluster whose replicas have cores of their own, and a router with a flow cache."""

import os
import random
import struct
import time

import load_rig
import stress_rig


class SizedCluster(stress_rig.Cluster):
    """Two replicas, which are a majority, have the two cores each that docs/deployment.md asks for. The third runs only if there are two for it."""

    def __init__(self, *arguments, **named):
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < 5:
            stress_rig.broken("it needs five cores")
        super().__init__(*arguments, **named)
        self.cores = {}
        for name in self.role("aggregator"):
            if len(cores) > 2:
                self.cores[name] = [cores.pop(), cores.pop()]
            else:
                del self.nodes[name]
        os.sched_setaffinity(0, cores)

    def start(self, name):
        super().start(name, preexec_fn=lambda: name in self.cores and os.sched_setaffinity(0, self.cores[name]))

    def __enter__(self):
        spare = {"aggregator-0-2"} - set(self.nodes)  # a new shard waits for all three
        for name in spare:
            self.start(name)
        super().__enter__()
        for name in spare:
            self.kill(name)
            del self.processes[name]
        return self


def processor_seconds(process):
    with open(f"/proc/{process.pid}/stat") as file:
        fields = file.read().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


class CacheRouter(load_rig.Router):
    """An IPFIX router whose flows have a start and an end, in whole seconds or in milliseconds."""

    def __init__(self, cluster, number, rate, whole_seconds):
        super().__init__(cluster, number)
        self.rate, self.whole_seconds = rate, whole_seconds

    def send(self, flows):
        """Each flow is (host as a number, samples, start, end), with times in seconds."""
        if time.time() - self.templates_at > 1:
            self.templates_at = time.time()
            times = [(150, 4), (151, 4)] if self.whole_seconds else [(152, 8), (153, 8)]
            fields = [(8, 4), (12, 4), *times, (4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4)]
            self.datagram(2, struct.pack("!HH", 256, len(fields)) + b"".join(struct.pack("!HH", *field) for field in fields))
        layout, unit = ("!IIIIBBHHIII", 1) if self.whole_seconds else ("!IIQQBBHHIII", 1000)
        records = [struct.pack(layout, 0x0A000000 + random.getrandbits(24), host, int(start * unit), int(end * unit), 6, 0x10,
                               random.randrange(1024, 65536), 443, samples, samples * 500, self.rate) for host, samples, start, end in flows]
        for first in range(0, len(records), 30):
            part = records[first:first + 30]
            self.datagram(256, b"".join(part), len(part))


class TurnsAgent(load_rig.Router):
    """An sFlow agent with a right clock that saves its samples up, and sends them in turns."""

    def __init__(self, cluster, number, rate, turn_s):
        super().__init__(cluster, number)
        self.number, self.rate, self.turn_s, self.samples, self.saved = number, rate, turn_s, 0, []
        self.booted, self.due = time.time() - 1000 * number, time.time()

    def sample(self, host):
        self.samples += 1
        frame = bytes(12) + struct.pack("!HBBHIBBHIIHHIIBB8x", 0x0800, 0x45, 0, 500, 0, 64, 6, 0, 0x0A000000 + random.getrandbits(24), host,
                                        random.randrange(1024, 65536), 443, 0, 0, 0x50, 0x10)
        words = (self.samples, 1, self.rate, self.samples * self.rate % 2**32, 0, 1, 2, 1, 1, 16 + len(frame), 1, 518, 4, len(frame))
        self.saved.append(struct.pack("!16I", 1, 56 + len(frame), *words) + frame)

    def send_if_due(self):
        if time.time() < self.due:
            return
        saved, self.saved, self.due = self.saved, [], self.due + self.turn_s
        for first in range(0, len(saved), 11):
            part, self.sequence = saved[first:first + 11], self.sequence + 1
            uptime = int((time.time() - self.booted) * 1000)
            self.socket.sendto(struct.pack("!7I", 5, 1, 0x7F010001 + self.number, 0, self.sequence, uptime, len(part)) + b"".join(part), self.to)
