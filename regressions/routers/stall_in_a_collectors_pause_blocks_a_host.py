"""An agent's backlog must not be taken for a flood because its stall began while the collector was paused.

Input: an sFlow agent sends at once, with one host at half of its limit. The collector is paused for 4 s, and its socket overflows.
1 s into that pause the agent stalls, until 0.1 s after it. Its backlog then leaves at ten times its usual speed.
Right: nothing is blocked, and no complete window holds over a tenth more than was sampled in it.
With --control, the collector is not paused.
"""

import collections
import threading
import time

import history_rig as rig
import rig as packets
import sflow_silence_rig as silence


def agent():
    waiting, due, turn = collections.deque(), time.time(), 0
    while True:
        waiting.append([silence.VICTIM] + [f"198.18.{1 + (turn + n) % 200}.9" for n in range(5)])
        sampled[int(time.time())] += 6
        for _ in range(0 if is_stalled.is_set() else min(10, len(waiting))):
            sflow.send(cluster, sflow.datagram([sflow.plain(host) for host in waiting.popleft()]))
        turn, due = turn + 7, max(due + 0.01, time.time() - 0.03)
        rig.sleep_until(due)


rig.private_network()
with rig.Cluster(silence.CUSTOMERS) as cluster:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    cluster.flows, sflow, is_stalled, sampled = (host, int(port)), packets.Sflow(), threading.Event(), collections.Counter()
    threading.Thread(target=agent, daemon=True).start()
    time.sleep(14)
    began = time.time()
    if not rig.is_control():
        cluster.pause("collector-0")
        silence.fill_socket(cluster.flows)
    rig.sleep_until(began + 1)
    is_stalled.set()
    rig.sleep_until(began + 4)
    cluster.resume("collector-0")
    time.sleep(0.1)
    is_stalled.clear()
    time.sleep(12)
    windows = [cluster.get(f"/windows/{epoch}?by=protocol") for epoch in range(int(began), int(began) + 10)]
    high = [(it["total"]["records"], sampled[it["epoch"]]) for it in windows
            if it and it["status"] == "complete" and it["total"]["records"] > 1.1 * sampled[it["epoch"]]]
    print([(it["status"], it["total"]["records"]) for it in windows if it])
    blocked = list(cluster.filters())
    rig.finish(not blocked and not high, f"blocked: {blocked}; complete windows that are too high, as (shown, sampled): {high}")
