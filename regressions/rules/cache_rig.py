"""A NetFlow v9 router with a flow cache, which exports what the edge discards. The edge reports no drops."""

import threading
import time

import wire_rig


class Cache(threading.Thread):
    """It announces its active timeout, and sends a flow's record when that is reached or the flow ends."""

    def __init__(self, cluster, active, announces=True):
        super().__init__(daemon=True)
        self.router, self.active, self.flows, self.on = wire_rig.Templated(cluster, 0, 0, 9, active if announces else None), active, {}, set()
        self.loses = (0, 0)  # in this stretch of time, a datagram with a long flow's record is lost on its way
        self.start()

    def flood(self, *hosts):
        """800,000 packets a second on each, from now on."""
        self.on = set(hosts)
        return time.time()

    def run(self):
        while True:
            now, out, on = time.time(), [("198.18.200.1", "tcp", 1, 100)], self.on
            for host, start in list(self.flows.items()):
                if host not in on or now - start >= self.active:
                    out.append((host, "udp", int((now - start) * 800), 100, start, now))
                    del self.flows[host]
            for host in on:
                self.flows.setdefault(host, now)
            if len(out) > 1 and self.loses[0] < now < self.loses[1]:
                self.router.sequence += 1
            else:
                self.router.send(out)
            time.sleep(0.02)


def watch(cluster, until, began):
    """When the first filter went, and for how long the edge then had none. (None, None) if it stayed."""
    first, gone = {item["rule_id"] for item in cluster.filters().values()}, None
    assert first, "there is no filter"
    while time.time() < until:
        now = {item["rule_id"] for item in cluster.filters().values()}
        if gone is None and not now & first:
            gone = time.time()
        if gone and now:
            break
        time.sleep(0.1)
    return (gone - began, time.time() - gone) if gone else (None, None)
