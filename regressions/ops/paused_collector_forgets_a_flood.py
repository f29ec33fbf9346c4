"""A collector is paused for 3.5 s, and its socket keeps every datagram.

Input: one steady IPFIX router, and limits that are worth 100. During the pause, six hosts get 2.2 times their limit for 2.2 s.
With `--cache`, the pause lasts 2 s, the floods last from 10 s before it until after it, and their router exports each flow every 11 s.
With `--cut`, the collector runs on, and the replicas' ports are cut off for that time.
Right: every flood is blocked within 3 s of the pause's end, since its records are 3.5 s old at most,
and its windows are complete. With `--control` nothing is paused.
"""

import re
import signal
import subprocess
import sys
import time

from change_rig import (
    CONTROL,
    Cluster,
    Edge,
    NotJudged,
    Router,
    judge,
    read,
    say,
    sleep_until,
)

ROWS = "customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,100k,100G\n"
HOSTS = [f"198.18.{n}.7" for n in range(6)]
CACHE = "--cache" in sys.argv


def main():
    with Cluster(ROWS) as cluster:
        router, edge = Router(0, cluster.flows("collector-0")), Edge(cluster)
        router.play("usual", [f"198.18.{n}.200" for n in range(24)], 100_000, protocol=6)
        if CACHE:
            router = Router(1, router.to, cache=11)
            for n in range(110):
                router.play(n, f"198.18.{n}.201", 5000, protocol=6, start=time.time() + n / 10)
            time.sleep(10)
        time.sleep(10)
        start = int(time.time()) + 1.9
        for host in HOSTS:
            router.play(host, host, 220_000, start=start, seconds=60 if CACHE else 2.2)
        sleep_until(start + 10 if CACHE else start - 0.1)
        collector = cluster.processes["collector-0"]
        if "--cut" in sys.argv and not CONTROL:
            ports = ",".join(set(re.findall(r'role = "aggregator"[^\[]*peer_port = (\d+)', read(cluster.dir + "/floodwall.toml"))))
            rules = "".join(f"; add rule ip cut in tcp {side} {{ {ports} }} drop" for side in ("sport", "dport"))
            subprocess.run(["nft", "add table ip cut; add chain ip cut in { type filter hook input priority 0; }" + rules], check=True)
        elif not CONTROL:
            collector.send_signal(signal.SIGSTOP)
        time.sleep(2 if CACHE else 3.5)
        collector.send_signal(signal.SIGCONT)
        if "--cut" in sys.argv and not CONTROL:
            subprocess.run(["nft", "delete table ip cut"], check=True)
        resumed = time.time()
        time.sleep(22)
        window = cluster.api(f"/windows/{int(start) + 1}/counts", {"targets": HOSTS})[1]
        packets = [row["packets"] for row in window["rows"]]
        say("the floods' first whole second is", window["status"], "with", packets)
        if min(packets) < 200_000:
            raise NotJudged("the floods did not reach the collector")
        say(cluster.log("collector-0").count("disconnected"), "connections of the collector ended")
        delays = [edge.first(host + "/32") for host in HOSTS]
        late = [f"{at - resumed:.1f} s" if at else "never" for at in delays if not at or at > resumed + 3]
        return not late, f"{len(late)} of {len(HOSTS)} floods had no filter 3 s after the pause {late}"


judge(main)
