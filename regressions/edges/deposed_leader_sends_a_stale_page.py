"""A deposed leader must not keep a message until it leads again.

Input: one of two edges is down. The leader is paused for 1.8 s just after a rule is added. Its successor pages, and then pages the
rule's blackhole. Later the first controller leads again.
Right: nothing about the former filter is sent after the blackhole's page. With --control both edges stay up.
"""

import signal

from connectors_rig import *

HOST = "198.18.0.7"


def pause(name, seconds):
    cluster.signal(name, signal.SIGSTOP)
    time.sleep(seconds)
    cluster.signal(name, signal.SIGCONT)


own_network()
pager = Receiver(lambda *_: (202, {}))
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\nback,198.19.0.0/24,100k\n",
                  edges=[bgp_edge(more="flowspec = {}, " + BLACKHOLE), '{ kind = "nftables" }'],
                  hooks=f'[[hook]]\nname="pager"\nformat="pagerduty"\ntoken_file="key"\nurl="{pager.url}"\n')
open(cluster.dir + "/secrets/key", "w").write("0" * 32)
_, router = cluster.gobgp()
with cluster:
    Traffic(cluster, "198.19.0.1")
    need(lambda: router.is_up, 30, "session")
    if not CONTROL:
        cluster.signal("enforcer-1", signal.SIGKILL)
    time.sleep(6)
    first = cluster.leader()
    cluster.add(HOST, matches=["udp"])
    time.sleep(0.3)
    pause(first, 1.8)
    time.sleep(6)
    need(lambda: cluster.leader() != first, 1, "a new leader")
    cluster.add(HOST, mitigation="blackhole")
    time.sleep(10)
    told = len(pager.calls)
    for _ in range(12):
        if (leader := cluster.leader()) != first:
            pause(leader, 2)
            time.sleep(2)
    need(lambda: cluster.leader() == first, 2, "its second lead")
    time.sleep(10)
    stale = [body["payload"]["summary"] for _, _, body, _ in pager.calls[told:] if "lackhol" not in body["payload"]["summary"]]
    finish(not stale, f"stale pages: {stale}")
