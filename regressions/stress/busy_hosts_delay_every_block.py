"""3,000 innocent hosts run at 0.7 times a limit of 20k packets a second, sampled at random by six steady routers.

Five are sFlow agents that sample 1 in 1,000 to 1 in 8,192, and send in turns of 0.1 to 1 s. The sixth exports IPFIX, and its flows leave the cache
up to 30 s after they end. That is 16,500 records a second, where docs/deployment.md gives a shard 3 M. Each running replica has the two
cores of its own that the manual asks for. From 50 s on, five hosts of another customer are flooded in turn at four times their limit,
through a prompt router of their own.

Right: each flood is blocked within 3 s.
With --control the same records are sent, and the innocent hosts' limit is 200k. It needs five cores, or seven to run the third replica.
"""

import multiprocessing
import random
import time

import load_rig
from busy_rig import CacheRouter, SizedCluster, TurnsAgent, processor_seconds
from bystander_rig import BYSTANDER, HEADER, installed_after
from stress_rig import CONTROL, broken, finish

HOSTS, PACKETS_A_SECOND, LAG_S = 3_000, 14_000, 30
AGENTS = [(1000, 0.1), (2000, 0.25), (4096, 0.5), (4000, 1), (8192, 1)]  # sampling rates, and seconds between turns
WARM_S, FLOODS, APART_S, PATIENCE_S = 50, 5, 3, 8


def export(cluster, seconds):
    cache = CacheRouter(cluster, 5, 4096, whole_seconds=False)
    agents = [TurnsAgent(cluster, 10 + n, rate, turn_s) for n, (rate, turn_s) in enumerate(AGENTS)]
    began, sent = time.time(), dict.fromkeys([cache, *agents], 0)
    while (now := time.time()) < began + seconds:
        for router, before in sent.items():
            sent[router] = int((now - began) * HOSTS * PACKETS_A_SECOND / len(sent) / router.rate)
            hosts = [0xC6120000 + 6 * random.randrange(HOSTS) for _ in range(before, sent[router])]
            if router is cache:
                cache.send([(host, 1, end := now - random.uniform(0, LAG_S), end) for host in hosts])
            else:
                for host in hosts:
                    router.sample(host)
                router.send_if_due()
        if time.time() - now > 0.5:
            raise SystemExit(2)
        time.sleep(0.01)


with SizedCluster(f"{HEADER}{BYSTANDER}busy,198.18.0.0/16,{'200k' if CONTROL else '20k'},20G,1G,10T,100G,100T\n") as cluster:
    routers = multiprocessing.get_context("fork").Process(target=export, args=(cluster, WARM_S + FLOODS * APART_S + PATIENCE_S), daemon=True)
    routers.start()
    traffic, onsets, replica = load_rig.Traffic(cluster, "198.19.0.1"), {}, cluster.processes["aggregator-0-0"]
    time.sleep(WARM_S)
    worked = processor_seconds(replica)
    for number in range(1, FLOODS + 1):
        host = f"198.19.{number}.1"
        onsets[host + "/32"] = traffic.play(host, [load_rig.record(host, samples=8)])
        time.sleep(APART_S)
    cores = (processor_seconds(replica) - worked) / (FLOODS * APART_S)
    time.sleep(PATIENCE_S)
    routers.join()
    if routers.exitcode or traffic.worst_lag > 0.5:
        broken("the routers fell behind")
    times = installed_after(cluster, onsets)
    finish(all(took is not None and took <= 3 for took in times), f"floods were blocked after {times} s, and a replica used {cores:.2f} cores")
