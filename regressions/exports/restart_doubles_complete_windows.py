"""After an orderly restart of every node, windows that were complete count both copies of a router's export, and so does their saved minute.

Input: four routers each export the same NetFlow v5 records to two collectors, and each carries one host. ROUTERS says how. For 70 s all
have 100 varied records a second. Then they have two a second, and just after a minute's end every node gets SIGTERM and is started again.
With --replicas only the three replicas are killed and started. With --busy the routers keep their pace.
With --one, collector-0 is cut off for the minute's last 25 s, and one replica restarts meanwhile.
Right: no complete window and no saved minute has more packets than were sent, and no window that was complete is refused.
With --control nothing restarts.
"""

import signal
import sys
import threading
import time

import history_rig
import rig
import routers_rig
from exports_rig import Export, Sampler
from routers_rig import CONTROL

# For each host: the two copies' source addresses, and how often each one's buffer leaves.
ROUTERS = {"198.18.1.7": (("127.0.1.1", 0.02), ("127.0.1.2", 0.02)), "198.18.2.7": (("127.0.2.1", 1), ("127.0.2.2", 1)),
           "198.18.3.7": (("127.0.3.1", 0.02), ("127.0.3.1", 0.02)), "198.18.4.7": (("127.0.4.1", 1), ("127.0.4.1", 1))}
REPLICAS, BUSY = "--replicas" in sys.argv, "--busy" in sys.argv


class Cluster(routers_rig.Cluster, history_rig.Cluster):
    pass


history_rig.private_network()
with Cluster(collectors=2) as cluster:

    def restart():
        if "--one" in sys.argv:
            history_rig.sleep_until(minute + 35)
            cluster.cut(["collector-0"], cluster.nodes)
            cluster.kill("aggregator-0-2")
            cluster.start("aggregator-0-2")
            history_rig.sleep_until(minute + 60)
            return cluster.heal()
        history_rig.sleep_until(minute + 59)
        unfinished.update(it for it in range(minute, minute + 57) if cluster.api(f"/windows/{it}?by=host")["status"] != "complete")
        history_rig.sleep_until(minute + 60.3)
        names = cluster.role("aggregator") if REPLICAS else list(cluster.nodes)
        [cluster.signal(name, signal.SIGKILL if REPLICAS else signal.SIGTERM) for name in names]
        [cluster.processes[name].wait() for name in names]
        [cluster.start(name) for name in names]

    def excess(path, epochs):
        """The answer, and each host's count and truth where the count is more than the seconds next door explain."""
        answer = cluster.api(f"{path}/{epochs[0]}?by=host&limit=0")
        each = {row["key"]: (row["packets"], sum(sampler.truth[row["key"], it] for it in epochs)) for row in answer["rows"]}
        return answer, {host: (got, true) for host, (got, true) in each.items() if got > true + 10_000}

    def is_rightly_refused(epoch):
        """Replicas that have all restarted cannot tell a window that was partial from one of which they have lost a part."""
        return epoch in unfinished and cluster.call("controller-0", "GET", f"/windows/{epoch}?by=host")[0] == 503

    sampler, minute, unfinished = Sampler(), (int(time.time()) + 70) // 60 * 60, set()
    exports = {host: [Export(cluster, 5, n, address, every=every, phase=0.4 * n) for n, (address, every) in enumerate(paths)] for host, paths in ROUTERS.items()}
    threading.Thread(target=None if CONTROL else restart).start()
    for _ in rig.ticks(minute + 85 - time.time()):
        for host, copies in exports.items():
            flows = sampler.take(host, 100 if BUSY or time.time() < minute + 57 else 2)
            for export in copies:
                export.add(flows)
                export.tick()
    windows = [excess("/windows", [epoch]) for epoch in range(minute, minute + 57) if not is_rightly_refused(epoch)]
    saved, high = excess("/minutes", range(minute, minute + 60))
wrong = {host: [high[host] for answer, high in windows if answer["status"] == "complete" and host in high] for host in ROUTERS}
wrong = {host: f"{len(cases)}, such as {cases[0]}" for host, cases in wrong.items() if cases}
if len(windows) < 50 and not (wrong or high):
    rig.broken(f"only {len(windows)} of 57 windows could be judged")
rig.finish(not wrong and not high, f"(counted, sent) in complete windows that are too high: {wrong}; in the {saved['status']} minute, saved {saved['saved']}: {high}")
