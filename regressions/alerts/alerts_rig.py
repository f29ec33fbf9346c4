"""A cluster that blocks a new flood every 20 s, and a Prometheus that scrapes it as the manual says."""

import itertools
import signal

from connectors_rig import *

CUSTOMERS = "customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,200k,\nacme,2001:db8:100::/40,200k,\nbolt,198.19.0.0/16,200k,yes\n"


def repeat(seconds, action):
    def run():
        while True:
            action()
            time.sleep(seconds)

    threading.Thread(target=run, daemon=True).start()


def ration(cluster, name, stopped, running):
    def turn():
        cluster.signal(name, signal.SIGSTOP)
        time.sleep(stopped)
        cluster.signal(name, signal.SIGCONT)

    repeat(running, turn)


class Watch:
    """With --control no cause is played, and then no alert may fire."""

    def __init__(self, cluster):
        self.traffic, self.prometheus = Traffic(cluster, "198.18.200.1"), Prometheus(cluster, every="10s")
        self.fired, self.faults, numbers = [], [], itertools.count(1)
        time.sleep(6)
        repeat(20, lambda: self.traffic.play("other flood", [record(f"198.18.{next(numbers)}.7", samples=2)] * 3))

    def firing(self):
        return {line["metric"]["alertname"] for line in self.prometheus.query('ALERTS{alertstate="firing"}')}

    def expect(self, seconds, **causes):
        """Plays the cause of each alert, none of which may fire yet, and waits until each has fired."""
        self.faults += [f"{name} fired before its cause" for name in self.firing() & set(causes)]
        if CONTROL:
            self.faults += [f"{name} fired with no cause" for name in wait_for(self.firing, seconds / 2, 2)]
            return
        for cause in dict.fromkeys(causes.values()):
            cause()
        silent = set(causes)
        wait_for(lambda: silent.difference_update(self.firing()) or not silent, seconds, 2)
        self.fired += sorted(set(causes) - silent)
        self.faults += [f"{name} did not fire in {seconds} s" for name in sorted(silent)]

    def judge(self):
        finish(not self.faults, "; ".join(self.faults) or f"these fired: {', '.join(self.fired) or 'none'}")
