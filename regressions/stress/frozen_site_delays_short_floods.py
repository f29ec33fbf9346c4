"""A site with the leader, a replica of each shard and one of six collectors freezes for 9 s, during a storm on 3,000 hosts.

500 floods of 2.5 s begin around that moment, at four times their limit. They come through the other five collectors.

Right: each of them is blocked before the site resumes.
With --control nothing freezes. `--after S` has the freeze come so long after the storm begins, and `--replica N` chooses the replica.
"""

import argparse
import signal
import time

import load_rig
from bystander_rig import HEADER, installed_after
from stress_rig import CONTROL, Cluster, broken, finish

parser = argparse.ArgumentParser()
parser.add_argument("--after", type=float, default=1.2)
parser.add_argument("--replica", default="0")
asked, _ = parser.parse_known_args()
FROZEN_S = 9
STORM = [load_rig.record(f"10.{n % 50}.{n // 50}.1", samples=100) for n in range(3000)]
SHORT = [f"10.{n % 50}.{100 + n // 50}.1" for n in range(500)]

rows = "".join(f"c{n},10.{n}.0.0/16,200k,20G,100M,1T,100G,100T\n" for n in range(50))
with Cluster(HEADER + rows, collectors=6, shards=2, settings={"budget": 10000}) as cluster:
    routers = [load_rig.Traffic(cluster, "10.0.200.1", number, number) for number in range(6)]
    time.sleep(8)
    site = [] if CONTROL else [cluster.leader(), f"aggregator-0-{asked.replica}", f"aggregator-1-{asked.replica}", "collector-5"]
    freezes_at = time.time() + asked.after
    onsets = {f"{host}/32": freezes_at - 0.8 + n / 500 for n, host in enumerate(SHORT)}
    short = [(onsets[f"{host}/32"], load_rig.record(host, samples=16)) for host in SHORT]

    def play_short(tick):
        return [record for onset, record in short[tick % 10::10] if 0 <= time.time() - onset < 2.5]

    for number, router in enumerate(routers):
        router.play("storm", lambda tick, own=STORM[number::6]: own[tick % 12::12])
    for router in routers[:5]:
        router.play("short", play_short)
    time.sleep(freezes_at - time.time())
    for name in site:
        cluster.signal(name, signal.SIGSTOP)
    time.sleep(FROZEN_S)
    times = installed_after(cluster, onsets)
    for name in site:
        cluster.signal(name, signal.SIGCONT)
    if (lag := max(router.worst_lag for router in routers)) > 1:
        broken(f"a router fell {lag:.1f} s behind")
    blocked = [took for took in times if took is not None]
    finish(len(blocked) == len(SHORT), f"{len(blocked)} of {len(SHORT)} short floods were blocked, within {max(blocked, default=None)} s")
