"""After GoBGP has been paused, its routes must have the actions that the rules have.

Input, three times: a rule drops a host. GoBGP is stopped (SIGSTOP) for 10 s. Meanwhile an operator changes the rule to a rate
limit of 10 Gbit/s, and 3 s later back to drop.
Right: 10 s after the last pause the router drops all three hosts (E2, R5).
With --control each pause lasts 5 s.
"""

import signal
import time

import edges_rig
import rig
from edges_rig import CONTROL

edges_rig.own_network()
cluster = edges_rig.Cluster(rig.CUSTOMERS, [edges_rig.bgp_edge()])
daemon, peer = cluster.gobgp()
with cluster:
    edges_rig.need(lambda: peer.is_up, 30, "the BGP session")
    hosts = [f"198.18.0.{number}" for number in (1, 2, 3)]
    for host in hosts:
        cluster.add(host)
        time.sleep(1.37)
        daemon.process.send_signal(signal.SIGSTOP)
        cluster.add(host, rate_limit_bps=10**10, replace=True)
        time.sleep(3)
        cluster.add(host, replace=True)
        time.sleep(2 if CONTROL else 7)
        daemon.process.send_signal(signal.SIGCONT)
        time.sleep(3)
    time.sleep(7)
    verdicts, problems = [peer.verdict(host) for host in hosts], cluster.api("/problems")["problems"]
    shown = {(cluster.rules()[target]["state"], item["action"]) for target, item in cluster.filters().items()}
rig.finish(set(verdicts) == {"drop"}, f"the router's actions are {verdicts}; floodwall shows {shown} and {len(problems)} problems")
