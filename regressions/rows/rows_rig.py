"""What these scripts share: a router that knows what it sent in each second, and changes of single rows."""

import collections
import ipaddress
import threading
import time

import load_rig
from history_rig import (  # noqa: F401
    RATE,
    Cluster,
    broken,
    finish,
    is_control,
    private_network,
    sleep_until,
    wait_for,
)
from load_rig import EdgeWatcher, Traffic, record  # noqa: F401

NOBODY = record("198.19.250.1")


class Counted(threading.Thread):
    """One IPFIX router. In the middle of each second it sends `each` records to every one of `hosts`, and notes them in `sent`."""

    def __init__(self, cluster, hosts, each=10, number=0, collector=0):
        super().__init__(daemon=True)
        self.router, self.hosts, self.each = load_rig.Router(cluster, number, collector), hosts, each
        self.sent = collections.defaultdict(collections.Counter)
        self.start()

    def run(self):
        while True:
            second = int(time.time()) + 1
            for tick in range(40):
                sleep_until(second + (tick + 0.5) / 40)
                hosts = self.hosts if 15 <= tick < 15 + self.each and time.time() < second + 0.8 else []
                self.router.send([NOBODY, *map(record, hosts)])
                self.sent[second].update(hosts)

    def total(self, epochs, network="0.0.0.0/0"):
        network = ipaddress.ip_network(network)
        return sum(n for epoch in epochs for host, n in self.sent[epoch].items() if ipaddress.ip_address(host) in network)


def change(cluster, method, customer, prefix, cells=None, tries=20):
    """Sets or removes one row, and returns the second from which that counts."""
    for _ in range(tries):
        for name in cluster.role("controller"):
            code, answer = cluster.call(name, method, f"/customers/{customer}/rows/{prefix}", cells if method == "PUT" else None)
            if code == 200:
                return answer["from"]
            if code not in (-1, 0, 503):
                broken(f"{method} {customer} {prefix}: {code} {answer}")
        time.sleep(0.5)
    broken(f"{method} {customer} {prefix}: {code} {answer}")


def rows(answer):
    return {row["key"]: row["records"] for row in answer["rows"] if row["records"]}


def through(cluster, name, method, customer, prefix, cells=None):
    """The same, with one try at one controller."""
    code, answer = cluster.call(name, method, f"/customers/{customer}/rows/{prefix}", cells)
    return answer["from"] if code == 200 else broken(f"{method} {customer} {prefix}: {code} {answer}")


def keep_changing(cluster, customer, prefix, seconds=3):
    """Changes one row's limit ten times a second, as a provisioning system may."""
    for number in range(round(seconds * 10)):
        began = time.time()
        change(cluster, "PUT", customer, prefix, {"host_pps": f"{11 + number}M"})
        sleep_until(began + 0.1)
