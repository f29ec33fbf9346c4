"""An upgrade forgets the records that a flow cache has exported of a flood so far, and the rest then proves nothing.

Input: an IPFIX router has an active timeout of 20 s. A host gets twice its limit for 10 s, in 40 flows. Half of those flows are
exported two seconds before the nodes change their program, and the others four seconds after it. No node fails.
Right: the flood is blocked within 5 s of its last record.
With --control there is no upgrade.
"""

import threading
import types

import rig
from machines_rig import *

HOST, waiting = "198.19.0.7", []


def export():
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    router, to = rig.Templated(10, "127.1.0.1"), types.SimpleNamespace(flows=(host, int(port)))
    for number, _ in rig.ticks(900, 0.1):
        flows = [router.flow("198.18.1.1", 5, start=time.time() - 20, more={7: 1024 + number % 200}), router.flow("198.18.200.1", 1, more={7: 1024 + number})]
        while waiting and waiting[0][0] <= time.time():
            _, start, ports = waiting.pop(0)
            flows += [router.flow(HOST, 100, start=start, end=start + 10, more={7: port}) for port in ports]
        router.send(to, router.datagram(router.template(), router.rate(1000), router.data(flows)))


with Machines() as cluster:
    threading.Thread(target=export, daemon=True).start()
    edge = EdgeWatcher(cluster, every=0.1)
    time.sleep(35)
    at = time.time() + 3
    if not CONTROL:
        cluster.install()
        at = cluster.api("/upgrade", {})["at"] / 1000
    waiting += [(at - 2, at - 14, range(2000, 2020)), (at + 4, at - 14, range(2020, 2040))]
    time.sleep(at + 4 - time.time())
    blocked = wait_for(lambda: edge.first(HOST + "/32"), 30)
    finish(bool(blocked) and blocked - at - 4 <= 5, f"the flood was blocked {blocked - at - 4:.1f} s after its last record" if blocked else "the flood was never blocked")
