"""Hosts get even floods of 100 kpps, which the edge drops and does not export. That is half of their rows' `blackhole_pps`. Each has a
named poller that posts, every 1 to 6 s, what was dropped since its last post, and waits for the answer. The enforcer is paused for 15 s.

Right: no host is blackholed, and no record's peak is surely over 110 kpps. In the control nothing is paused.
"""

import signal
import sys
import threading
import time

from load_rig import Cluster, Traffic, record
from rig import finish

PERIODS = [1, 1.5, 2, 3, 4, 5, 6]

with Cluster("customer,prefix,host_pps,blackhole_pps\n" + "".join(f"c{n},10.{n}.0.0/24,25k,200k\n" for n in range(len(PERIODS)))) as cluster:
    traffic = Traffic(cluster, "10.99.0.1")
    time.sleep(8)
    traffic.play("floods", [record(f"10.{n}.0.1") for n in range(len(PERIODS))])
    while len(cluster.filters()) < len(PERIODS):
        time.sleep(0.05)
    traffic.end("floods")

    def poll(n):
        last = time.time()
        while True:
            time.sleep(PERIODS[n])
            now = time.time()
            drops = {"target": f"10.{n}.0.1/32", "packets": int((now - last) * 100_000), "bytes": int((now - last) * 10_000_000)}
            if cluster.ask("enforcer-0", "/api/v1/drops", {"poller": f"p{n}", "drops": [drops]}, timeout=60)[0] // 100 == 2:
                last = now

    for n in range(len(PERIODS)):
        threading.Thread(target=poll, args=(n,), daemon=True).start()
    time.sleep(20)
    if "--control" not in sys.argv:
        cluster.signal("enforcer-0", signal.SIGSTOP)
    time.sleep(15)
    cluster.signal("enforcer-0", signal.SIGCONT)
    time.sleep(18)
    attacks = sorted(cluster.ask("controller-0", "/api/v1/attacks")[1]["attacks"], key=lambda it: it["target"])
    peaks = [it["totals"]["peak"]["packets"] // 1000 for it in attacks]
    blackholed = [period for period, it in zip(PERIODS, attacks) if it["mitigation"] == "blackhole"]
    print(cluster.cli("attacks"))
    finish(not blackholed and max(peaks) <= 110, f"for 100 kpps the peaks are at least {peaks} kpps, and the hosts polled every {blackholed} s are blackholed")
