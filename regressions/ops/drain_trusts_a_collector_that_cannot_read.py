"""A drain is accepted because a second collector gets a router's datagrams, although it cannot read one of them.

Input: as docs/nodes.md says, a NetFlow v9 router is told to export to a second collector before the first is drained. Its next template
is not due for minutes, so the second collector has none. The first is drained, and stopped if that is accepted. A flood of ten times the limit follows.

Right: the drain is refused, or the flood is blocked. With --control the second collector has had the template.
"""

import socket
import threading
import time

import rig
from ops_rig import CONTROL, Cluster, judge, say, until


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        first, second = [(host, int(port)) for host, port in (cluster.nodes[f"collector-{n}"]["flows"].split(":") for n in (0, 1))]
        router, to, state = rig.Templated(9), [first], {"samples": 1, "describe": True}
        sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sock.bind(("127.0.0.2", 0))

        def export():
            for _ in rig.ticks(300):
                sets = [router.template(), router.rate(1000)] if state.pop("describe", False) else []
                datagram = router.datagram(*sets, router.data([router.flow("198.18.0.7", 1, 100) for _ in range(state["samples"])]))
                for address in to:
                    sock.sendto(datagram, address)

        threading.Thread(target=export, daemon=True).start()
        time.sleep(8)
        to.append(second)
        time.sleep(0.1)
        state["describe"] = CONTROL
        time.sleep(15)
        done = cluster.cli("drain", "collector-0", "--for", "2h")
        say("drain exits", done.returncode, done.stdout, done.stderr)
        if not done.returncode:
            cluster.stop("collector-0")
        time.sleep(3)
        state["samples"] = 40
        blocked = until(lambda: cluster.filters().get("198.18.0.7/32"), 12)
        print(cluster.cli("status").stdout)
        return bool(blocked), f"drain exits {done.returncode}, and the flood is {'blocked' if blocked else 'not blocked after 12 s'}"


judge(main)
