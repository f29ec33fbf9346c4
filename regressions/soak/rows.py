"""Plays overlapping floods on nested rows with services, records the edge and the ledger, and checks that with check_rows.py.

usage: python3 rows.py PATH/TO/floodwall --out DIR [--seed N] [--seconds S] [--sites N] [--budget N] [--hides] [--cache S] [--faults single|rough]

  --budget N   so few rules that floods must share covers
  --hides      the edge posts its drops, and they are not exported
  --cache S    a quarter of the streams come through a flow cache with this timeout
  --faults     load.py's faults, among the controllers and the replicas
  --stops N and --upgrade NEW are load.py's too
"""

import argparse
import collections
import glob
import ipaddress
import json
import os
import random
import shutil
import sys
import threading
import time

import check_rows
import history_rig
import load
from check_rows import Filters
from history_rig import RATE, sleep_until
from promises.record import group_of

CALM, TICK = 95, 0.02
SERVICES = [("tcp", 50000, 443, 16, 500), ("udp", 50001, 443, 0, 300)]
VECTORS = [("udp", 37810, 9999, 0, 100), ("udp", 3283, 2222, 0, 560), ("udp", 123, 40000, 0, 468), ("tcp", 41000, 80, 2, 60), ("tcp", 1900, 22, 20, 80), ("icmp", 0, 0, 0, 100)]
COLUMNS = ["customer", "prefix", "host_pps", "subnet_pps", "prefix_pps", "syn_pps", "udp_pps", "filter", "hold"]
PROMPT, CACHE = [0, 3], 2  # places in ROUTERS of promises/record.py: IPFIX, sFlow and NetFlow v9


def plan_site(rng, number, begin, until, has_cache):
    """A row of eight subnets, perhaps with another row inside, and the streams to it."""
    is_v6 = number % 4 == 3
    outer = ipaddress.ip_network(f"2001:db8:{number + 1:x}00::/45" if is_v6 else f"198.18.{8 * number}.0/21")
    subnets = list(outer.subnets(3))
    row = lambda name, prefix: {"customer": name, "prefix": str(prefix), "host_pps": 100_000, "subnet_pps": 300_000, "prefix_pps": 600_000, "syn_pps": rng.choice(["", "", 40_000]),
                                "udp_pps": rng.choice(["", "", "", 60_000]), "filter": rng.choice(["", "", "", "protocol"]), "hold": rng.choice(["", "", 70])}
    rows = [row(f"site{number}", outer)]
    if rng.random() < 0.7:
        inner = rng.choice([subnets[0], subnets[0].supernet(), next(subnets[0].subnets(2)), ipaddress.ip_network(subnets[0][9])])
        rows.append(row(rng.choice([f"site{number}", f"inner{number}"]), inner))
    spread = lambda nets, count: [str(net[1 + n * 37 % 250]) for n in range(count) for net in nets]
    victims, streams = [str(net[n]) for net in subnets[:2] for n in (9, 10, 200)], []

    def add(kind, hosts, pps, shape, start, end):
        router = CACHE if has_cache and rng.random() < 0.25 else rng.choice(PROMPT)
        streams.append({"kind": kind, "hosts": hosts, "pps": pps, "shape": shape, "start": start, "end": end, "router": router})

    for host in rng.sample(victims, 3):
        add("service", [host], 20_000, rng.choice(SERVICES), 0, until + 1000)
    add("service", spread(subnets[:2], 20), rng.choice([40_000, 220_000]), rng.choice(SERVICES), 0, until + 1000)
    at = begin + 15
    while (at := at + rng.expovariate(1 / 14)) < until - 8:
        kind, hosts, pps = rng.choice([("host", [rng.choice(victims)], rng.choice([250_000, 400_000]))] * 4
                                      + [("subnet", spread([rng.choice(subnets[:3])], 80), 750_000)] * 2 + [("prefix", spread(subnets[2:], 15), 1_300_000)])
        add(kind, hosts, pps, rng.choice(VECTORS), at, min(until, at + rng.choice([4, 10, 20, 40, 90])))
    return {"rows": rows, "streams": streams, "targets": [f"{it}/{outer.max_prefixlen}" for it in victims] + [str(it) for it in (subnets[0], subnets[1], next(subnets[1].subnets(4)), outer)]}


def traffic(cluster, folder, options, streams, end):
    record, lock, state = load.Record(folder, "edge"), threading.Lock(), {"filters": Filters([]), "dropped": {}}

    def edge():
        last = None
        while True:
            code, answer = cluster.call("enforcer-0", "GET", "/filters", timeout=2)
            if code == 200 and last != (now := [{key: it[key] for key in ("target", "rule_id", "matches", "except")} for it in answer["filters"]]):
                state["filters"], last = Filters(now), now
                record(at=time.time(), filters=now)
            with lock:
                dropped, state["dropped"] = state["dropped"], {}
            if dropped:
                cluster.call("enforcer-0", "POST", "/drops", {"drops": [{"target": key, "packets": it[0], "bytes": it[1]} for key, it in dropped.items()]}, timeout=2)
            time.sleep(0.1)

    threading.Thread(target=edge, daemon=True).start()
    rng, routers, lags = random.Random(options.seed), {n: load.Router(cluster, n) for n in PROMPT + [CACHE] * bool(options.cache)}, load.Record(folder, "lags")
    senders = {False: [str(ipaddress.ip_address(rng.randrange(11 << 24, 126 << 24))) for _ in range(2000)], True: [f"{rng.randrange(0x2002, 0x3ffe):x}::{n + 1:x}" for n in range(2000)]}
    owed, cached, due = collections.Counter(), {}, time.time()
    while (now := time.time()) < end:
        flows = {n: [(rng.choice(senders[False]), f"198.19.{240 + n}.77", 1, SERVICES[0])] for n in routers}
        for index, it in ((index, it) for index, it in enumerate(streams) if it["start"] <= now < it["end"]):
            before, shape = owed[index], it["shape"]
            owed[index] += it["pps"] / RATE * TICK
            for n in range(int(before), int(owed[index])):
                host = it["hosts"][n % len(it["hosts"])]
                if target := state["filters"].dropper(host, shape):
                    with lock:
                        packets, size = state["dropped"].get(target, (0, 0))
                        state["dropped"][target] = packets + RATE, size + RATE * shape[4]
                if target and options.hides:
                    continue
                if it["router"] == CACHE:
                    cached.setdefault(index, (now, collections.Counter()))[1][senders[":" in host][index + rng.randrange(1 + 40 // len(it["hosts"])) + 7 * (n % len(it["hosts"]))], host] += 1
                else:
                    flows[it["router"]].append((rng.choice(senders[":" in host]), host, 1, shape))
        for n, router in routers.items():
            router.send(flows[n])
        for index in [index for index, (since, _) in cached.items() if now > min(since + options.cache, streams[index]["end"])]:
            since, counts = cached.pop(index)
            routers[CACHE].send([(*key, count, streams[index]["shape"]) for key, count in counts.items()], int((time.time() - since) * 1000))
        due += TICK
        if time.time() - due > 0.08:
            lags(at=time.time(), late=time.time() - due)
        due = max(due, time.time() - 0.03)
        sleep_until(due)


def clients(cluster, folder, rng, sites, until, end):
    record, port = load.Record(folder, "ledger"), 10000
    while time.time() < end:
        for name in ("rules", "alerts"):
            if answer := cluster.get("/" + name, timeout=2):
                record(op=name, at=time.time(), listed=[{**{key: it[key] for key in ("id", "target", "origin", "reason", "state", "collateral", "matches")},
                                                        **{key: (it["live"] or {}).get(key) for key in ("held", "hold_seconds")}} for it in answer[name]])
        if time.time() < until - 20 and rng.random() < 0.15:  # an order that hits none of the streams
            body = {"target": rng.choice(rng.choice(sites)["targets"]), "matches": [f"udp dst-port {(port := port + 2)}"], "expires_in_s": rng.choice([5, 20])}
            record(op="order", at=time.time(), body=body, code=cluster.call(rng.choice(cluster.role("controller")), "POST", "/rules", body, timeout=2)[0])
        time.sleep(1)
    record(op="history", at=time.time(), listed=cluster.get("/rules/history?limit=0")["rules"] + cluster.get("/rules")["rules"])


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("binary")
    for name, default in (("seed", 1), ("seconds", 150), ("sites", 8), ("budget", 3000), ("cache", 0), ("stops", 0)):
        parser.add_argument("--" + name, type=int, default=default)
    parser.add_argument("--hides", action="store_true")
    parser.add_argument("--faults", choices=["none", "single", "rough"], default="none")
    parser.add_argument("--upgrade")
    parser.add_argument("--out", required=True)
    parser.set_defaults(long=False, skew=False, disks=False)
    options = parser.parse_args()
    history_rig.private_network()
    folder, rng = options.out, random.Random(options.seed)
    os.makedirs(folder)
    sites = [plan_site(rng, n, options.cache * 2, options.seconds, options.cache) for n in range(options.sites)]
    lines = [COLUMNS] + [[str(row[key]) for key in COLUMNS] for site in sites for row in site["rows"]]
    with history_rig.Cluster("".join(",".join(line) + "\n" for line in lines), 3, 2, 1, settings={"budget": options.budget}) as cluster:
        begin, streams, faults = time.time(), [it for site in sites for it in site["streams"]], load.Record(folder, "faults")
        until, end = begin + options.seconds, begin + options.seconds + CALM + 2 * options.cache
        for it in streams:
            it.update(start=begin + it["start"], end=begin + it["end"])
        with open(folder + "/run.json", "w") as out:
            json.dump({**vars(options), "begin": begin, "end": end, "sites": sites}, out)
        if not (routers := os.fork()):
            traffic(cluster, folder, options, streams, end + 2)
            os._exit(0)
        groups = {}
        for name in cluster.role("controller") + cluster.role("aggregator") if options.faults != "none" else ():
            groups.setdefault(group_of(name), []).append([name])
            cluster.copy_disk(name)
        threading.Thread(target=load.inflict, args=(cluster, faults, options, groups, until), daemon=True).start()
        clients(cluster, folder, rng, sites, until, end)
        os.waitpid(routers, 0)
        for name in cluster.dead():
            faults(kind="died", nodes=[name], began=end, ended=end, healthy=end, is_back=False)
        for log in glob.glob(cluster.root + "/*.log"):
            shutil.copy(log, folder)
    sys.exit(os.spawnv(os.P_WAIT, sys.executable, [sys.executable, check_rows.__file__, folder]))


if __name__ == "__main__":
    main()
