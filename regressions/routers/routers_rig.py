"""What the checks of routers share: a cluster with several collectors, and ways to read its answers."""

import os
import sys
import time

import load_rig
import rig

CONTROL = "--control" in sys.argv[2:]
HOST, OTHER = "198.18.0.7", "198.18.1.8"


def _not_judged(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    print(f"NOT JUDGED: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = _not_judged


class Cluster(load_rig.Cluster):
    """Each node is a process. One host may take 200,000 packets a second."""

    def __init__(self, collectors=1, customers=rig.CUSTOMERS, toml=""):
        rig.binary()
        super().__init__(customers, collectors=collectors)
        with open(self.dir + "/floodwall.toml", "a") as out:
            out.write("\n" + toml)

    def __enter__(self):
        super().__enter__()
        time.sleep(2)
        return self

    def send(self, router, datagram, collector=0):
        if router.sock is None:
            router.move()
        host, port = self.nodes[f"collector-{collector}"]["flows"].split(":")
        router.sock.sendto(datagram, (host, int(port)))

    def api(self, path, body=None):
        for _ in range(5):
            code, answer = self.ask("controller-0", "/api/v1" + path, body)
            if code == 200:
                return answer
            time.sleep(0.3)
        raise RuntimeError(f"{path}: {code} {answer}")

    def blocked(self):
        return sorted(rule["target"] for rule in self.api("/rules")["rules"])

    def counts(self, epochs, host=HOST):
        """For each second: its status, the host's packets, and the reasons for what is missing."""
        windows = [self.api(f"/windows/{epoch}/counts", {"targets": [host]}) for epoch in epochs]
        return [(w["status"], w["rows"][0]["packets"], sorted({m["reason"] for m in w["missing"]})) for w in windows]

    def health(self):
        keys = ("address", "collector", "state", "sampling_rates", "export_lag_ms", "clock_precision_ms", "warnings")
        return [{key: item.get(key) for key in keys} for item in self.api("/exporters")["exporters"]]


def summary(counts):
    """Such as `complete 9 (140000 to 160000 packets)`."""
    parts = []
    for status in sorted({status for status, _, _ in counts}):
        some = [packets for its, packets, _ in counts if its == status]
        parts.append(f"{len(some)} {status} ({min(some)} to {max(some)} packets)")
    reasons = sorted({reason for _, _, reasons in counts for reason in reasons})
    return ", ".join(parts) + (f" {reasons}" if reasons else "")


def next_second(fraction=0.0):
    """Sleeps until this far into a second, and returns that time."""
    at = int(time.time()) + 1 + fraction
    time.sleep(at - time.time())
    return at


class Cache:
    """A router's flow cache, sampling 1 in 1,000, with a perfect clock. It announces its rate and timeouts every 5 s.

    A scan sends flows in the order of their starts, or with `by_end` of their ends. With `idle` at 0, one-packet flows
    leave at the next scan.
    """

    def __init__(self, cluster, version, active, idle, address="127.0.0.2", by_end=False):
        self.by_end = by_end
        self.cluster, self.router, self.active, self.idle = cluster, rig.Templated(version, address), active, idle
        self.flows, self.announced_at, self.first_sent = {}, 0, {}

    def sample(self, host, port, packets=1):
        flow = self.flows.setdefault((host, port), [time.time(), 0, 0])
        flow[1:] = time.time(), flow[2] + packets

    def scan(self):
        """Sends the flows that have reached either timeout."""
        router, now = self.router, time.time()
        if now - self.announced_at >= 5:
            self.announced_at = now
            options = router.options([(34, 4), (36, 2), (37, 2)], [{34: 1000, 36: self.active, 37: max(1, self.idle)}])
            self.cluster.send(router, router.datagram(router.template(), options))
        records = []
        for (host, port), (start, end, packets) in sorted(self.flows.items(), key=lambda item: item[1][self.by_end]):
            if now - start >= self.active or now - end >= self.idle and packets == 1 or now - end >= max(self.idle, 1):
                del self.flows[host, port]
                self.first_sent.setdefault(host, now)
                records.append(router.flow(host, packets, start=start, end=end, more={7: port}))
        for first in range(0, len(records), 25):
            self.cluster.send(router, router.datagram(router.data(records[first:first + 25])))


def clock_counters(cluster):
    each = [item.get("counters", item) for item in cluster.api("/exporters")["exporters"]]
    return [{key: counters.get(key) for key in ("clock_steps", "untimed_records")} for counters in each]


class Agent:
    """A steady sFlow agent. It sends a datagram when it has eight samples, or when the oldest has waited 100 ms."""

    def __init__(self, cluster, address="127.0.0.2"):
        self.cluster, self.router, self.samples, self.waited, self.due = cluster, rig.Sflow(address), [], 0, {}

    def tick(self, rate, traffic):
        """Call it every 20 ms, with each host's packets a second."""
        for host, packets in traffic.items():
            whole, self.due[host] = divmod(self.due.get(host, 0) + packets / 50 / rate, 1)
            self.samples += [self.router.plain(host, rate=rate) for _ in range(int(whole))]
        while len(self.samples) >= 8 or self.samples and self.waited >= 5:
            self.cluster.send(self.router, self.router.datagram(self.samples[:8]))
            self.samples, self.waited = self.samples[8:], 0
        self.waited += bool(self.samples)
