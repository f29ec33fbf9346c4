"""Counts that a collector kept through its own orderly restart must be in their minute once the shard is back.

Input: two collectors, with a router and a customer each. All three replicas crash just before a minute. collector-0 is restarted in good order three times in that minute,
and once after it. Its router then sends 60,000 records a second for 150 s, and the replicas start again, on a network of 50 Mbit/s.
Right: the minute is saved with all that collector-0 had read, which is over nine tenths of what was sent to it (N7, M9).
Its lives are resent in a random order, so one run in five is right by luck. `--control` does not restart the collector.
"""

import subprocess
import time

import history_rig
import load_rig
from history_rig import broken, finish, is_control, sleep_until, wait_for

CUSTOMERS = "customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/24,1G,1G,1G\nbeta,198.18.1.0/24,1G,1G,1G\nbig,10.0.0.0/8,1G,1G,100G\n"

history_rig.private_network()
with history_rig.Cluster(CUSTOMERS, collectors=2) as cluster:
    traffic, other = load_rig.Traffic(cluster, "198.18.0.1"), load_rig.Traffic(cluster, "198.18.1.1", 1, 1)
    hosts = [load_rig.record(bytes([10, n // 250, n % 250, 9]), "tcp", size=100 + n % 1300) for n in range(60_000)]
    start = int(time.time() + 10) // 60 * 60 + 60
    sleep_until(start - 3)
    cluster.kill(*cluster.role("aggregator"))
    for second in () if is_control() else (15, 30, 45, 64):
        sleep_until(start + second)
        cluster.processes["collector-0"].terminate()
        cluster.processes["collector-0"].wait()
        cluster.start("collector-0")
        wait_for(lambda: cluster.is_healthy("collector-0"), 10)
    sleep_until(start + 70)
    traffic.play("busy", lambda tick: hosts[tick % 100::100])
    sleep_until(start + 220)
    traffic.end("busy")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "50mbit", "burst", "256k", "latency", "20ms"], check=True)
    [cluster.start(it) for it in cluster.role("aggregator")]
    time.sleep(40)
    minute = wait_for(lambda: (it := cluster.get(f"/minutes/{start}?by=customer")) and it["saved"] and it, 90, 1) or broken("the minute was not saved")
    sent, saved = sum(traffic.router.packets.get(it, 0) for it in range(start, start + 60)), {it["key"]: it["records"] for it in minute["rows"]}.get("acme", 0)
    finish(saved >= 0.9 * sent, f"it is saved as {minute['status']} with {saved} of collector-0's {sent} records, superseded: {minute['superseded']}")
