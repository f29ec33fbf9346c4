"""Routers behind a BGP edge, and named pollers that post their true drops."""

from connectors_rig import *

HOST = "198.18.0.7"


def poll(cluster, names, drops):
    """Each poller posts `drops()`, a list of (target, packets, bytes) for one second."""
    def run():
        due = time.time()
        while True:
            for name in names:
                lines = [{"target": target, "packets": packets, "bytes": size} for target, packets, size in drops()]
                cluster.ask("enforcer-0", "/api/v1/drops", {"poller": name, "drops": lines})
            due += 1
            time.sleep(max(0, due - time.time()))
    threading.Thread(target=run, daemon=True).start()


class World:
    """Routers that obey the routes which they hold. They export what passes, or all with `exports_all`, and post drops by route."""

    def __init__(self, cluster, router, exports_all=False):
        self.router, self.exports_all, self.dropped, self.lock = router, exports_all, {}, threading.Lock()
        self.traffic = Traffic(cluster, "198.18.200.1")
        poll(cluster, ["router"], self.take)

    def take(self):
        with self.lock:
            dropped, self.dropped = self.dropped, {}
        return [(target, *amounts) for target, amounts in dropped.items()]

    def dropper(self, host, **packet):
        """The destination of the route that drops such a packet."""
        is_filtered = self.router.verdict(host, **packet) == "drop"
        routes = [it[0][1] for it in self.router.flows()] if is_filtered else map(ipaddress.ip_network, self.router.unicast())
        return max((it for it in routes if ipaddress.ip_address(host) in it), key=lambda it: it.prefixlen, default=None)

    def send(self, host, kpps, protocol="udp", sport=40000, size=1250, src="192.0.2.1"):
        one = record(host, protocol, size=size, ports=(sport, 443), source=int(ipaddress.ip_address(src)))

        def source(tick):
            samples = (tick + 1) * kpps // 100 - tick * kpps // 100
            route = self.dropper(host, protocol=load_rig.PROTOCOLS[protocol], sport=sport, size=size, src=src)
            if route:
                with self.lock:
                    packets, octets = self.dropped.get(str(route), (0, 0))
                    self.dropped[str(route)] = (packets + 1000 * samples, octets + 1000 * samples * size)
            return [one] * samples if self.exports_all or not route else []
        return self.traffic.play((host, protocol, sport, src), source)
