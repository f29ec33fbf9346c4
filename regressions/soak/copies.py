"""Plays routers that export twice in many ways, each to a customer of its own, reads every window and minute, and checks the record.

usage: python3 copies.py PATH/TO/floodwall --out DIR [--seed N] [--seconds S] [--routers N] [--faults single|rough] [--stops N] [--lossy] [--sparse]
       python3 copies.py DIR      checks a record again

The options are load.py's. Each router's traffic changes between varied records, one flow, thin traffic and hundreds of records a second.
With --sparse, flow records leave only every half second to a second.
"""

import argparse
import collections
import glob
import json
import os
import random
import shutil
import sys
import threading
import time

import history_rig
import load
from history_rig import RATE, sleep_until
from load import TICK
from promises import tally
from promises.record import LIMIT, MARGIN, group_of

CALM, SERVICE = 45, ("tcp", 50000, 443, 16, 500)
# Varied records in a tick.
MOODS = {"varied": 2, "one flow": 0, "thin": 0.05, "busy": 10}


def plan_router(rng, options):
    """A `style` is one export, copies from one address or two, or halves. A path holds records for its `turn`, or until it has `full`."""
    form, style = rng.choice(["ipfix", "v9", "v5", "sflow"]), rng.choice(["single", "copies", "copies", "copies", "strangers", "strangers", "halves"])
    turns = [0] if form == "sflow" else [0.55, 0.8, 0.95] if options.sparse else rng.choice([[0], [0, 0.1, 0.3], [0.3, 0.7]])
    paths = [{"collector": it, "turn": rng.choice(turns), "full": 1000 if options.sparse else rng.choice([20, 30, 1000])} for it in rng.sample(range(3), 1 + (style != "single"))]
    moods, at = [(0, "varied")], 12
    while (at := at + rng.uniform(4, 30)) < options.seconds:
        moods.append((at, rng.choice(list(MOODS))))
    floods = sorted(rng.uniform(15, options.seconds) for _ in range(options.seconds // 25))
    losses = [(at := rng.uniform(20, options.seconds), at + rng.choice([0.1, 0.5, 2, 7]), rng.randrange(len(paths))) for _ in range(options.lossy)]
    return {"format": form, "style": style, "paths": paths, "moods": moods, "floods": floods, "losses": losses}


def traffic(cluster, folder, run):
    rng, record, paths = random.Random(run["seed"]), load.Record(folder, "traffic"), []
    for number, it in enumerate(run["routers"]):
        paths.append([])
        for index, path in enumerate(it["paths"]):
            router = load.Router(cluster, number, (it["format"], [path["collector"]]), f"127.1.{index * (it['style'] == 'strangers')}")
            router.boot = run["begin"] - 5000 - 977 * number
            paths[-1].append({**path, "router": router, "held": [], "due": 0})
    second, truth, late, owed, due = int(time.time()), collections.Counter(), 0, collections.Counter(), time.time()

    def samples(key, pps):
        before = owed[key]
        owed[key] += pps / RATE * TICK / (1 - 2 * MARGIN)
        return int(owed[key]) - int(before)

    while time.time() < run["end"]:
        for number, it in enumerate(run["routers"]):
            now, net = time.time(), f"198.18.{8 * number}"
            age, sender = now - run["begin"], lambda: f"100.{64 + number}.{rng.randrange(8)}.{rng.randrange(1, 255)}"
            if int(now) != second:
                record(epoch=second, late=late, packets=truth)
                second, truth, late = int(now), collections.Counter(), 0
            mood = [name for at, name in it["moods"] if at <= age][-1]
            flows = [(sender(), f"{net}.{rng.randrange(100, 250)}", 1, SERVICE) for _ in range(int(MOODS[mood] + rng.random()))]
            if not MARGIN < now % 1 < 1 - MARGIN:
                flows = [(source, f"198.19.{number}.77", 1, SERVICE) for source in [flow[0] for flow in flows] + ["203.0.113.1"] * (mood != "thin")]
            else:
                flows += [("203.0.113.1", net + ".1", 1, SERVICE)] * samples(number, 0.7 * LIMIT * (mood != "thin"))
                for index in (index for index, at in enumerate(it["floods"]) if at <= age < at + 3):
                    flows += [(sender(), f"{net}.{10 + index}", 1, load.SHAPES["udp2"]) for _ in range(samples((number, index), 2.3 * LIMIT))]
                truth[f"c{number}"] += len(flows) * RATE
            half = rng.randrange(2)
            for index, path in enumerate(paths[number]):
                path["held"] += [(flow, now) for flow in (flows[index ^ half::2] if it["style"] == "halves" else flows)]
                if now >= path["due"] or len(path["held"]) >= path["full"]:
                    path["router"].copies = lambda _: int(not any(a <= age < b and lossy == index for a, b, lossy in it["losses"]))
                    path["router"].send([flow for flow, _ in path["held"]], ends=[at for _, at in path["held"]])
                    path.update(held=[], due=now + path["turn"])
        due += TICK
        late = max(late, time.time() - due)
        due = max(due, time.time() - 0.03)
        sleep_until(due)


def clients(cluster, folder, run):
    record, rng = load.Record(folder, "clients"), random.Random(run["seed"])

    def edge():
        while time.time() < run["end"]:
            record(op="filters", sent=time.time(), targets=list(cluster.filters() or ()))
            time.sleep(0.1)

    def reader(op, back, seconds):
        while (sent := time.time()) < run["end"]:
            epoch, at = int(sent - back) // seconds * seconds, rng.choice(cluster.role("controller"))
            code, answer = cluster.call(at, "GET", f"/{op}/{epoch}?by=customer&limit=0", timeout=3)
            record(op=op, at=at, sent=sent, got=time.time(), epoch=epoch, seconds=seconds, code=code, answer=answer)
            sleep_until(sent + 1)

    jobs = [("windows", back, 1) for back in (3, 6, 15, 40, 100)] + [("minutes", back, 60) for back in (60, 120, 180)]
    threads = [threading.Thread(target=edge)] + [threading.Thread(target=reader, args=job) for job in jobs]
    [thread.start() for thread in threads]
    return threads


def judge(folder):
    with open(folder + "/run.json") as file:
        run = json.load(file)
    begin, calls, faults, truth = run["begin"], tally.load(folder, "clients"), tally.load(folder, "faults"), {it["epoch"]: it for it in tally.load(folder, "traffic")}
    looks, breaches, final, owed = [it for it in calls if it["op"] == "filters"], collections.defaultdict(dict), {}, 0
    late = lambda first, end: max(truth.get(it, {"late": 0})["late"] for it in range(int(first), int(end) + 1))
    true = lambda name, first, end: sum(truth[it]["packets"].get(name, 0) for it in range(first, end) if it in truth)
    for call in sorted((it for it in calls if it.get("code") == 200), key=lambda it: it["got"]):
        answer, epoch, end, key = call["answer"], call["epoch"], call["epoch"] + call["seconds"], (call["op"], call["epoch"])
        shown = {row["key"]: row["packets"] for row in answer["rows"] if row["packets"]}
        if key in final and final[key][0] < call["sent"] and final[key][1:] != (answer["status"], shown):
            breaches[f"C8 M3: complete or saved {call['op']} changed", None][epoch] = answer["status"], answer.get("revised")
        if answer.get("saved", answer["status"] == "complete"):
            final.setdefault(key, (call["got"], answer["status"], shown))
        for number in range(len(run["routers"])):
            name = f"c{number}"
            reach = 8 if run["routers"][number]["format"] == "sflow" else 1  # what seems a backlog is spread over its stall
            got, exact = shown.get(name, 0), true(name, epoch, end)
            is_sure = late(epoch - 1, end) < 0.05 and (answer.get("precision_ms") or 0) < 1000 * MARGIN or run["routers"][number]["format"] == "v5"
            if answer["status"] == "complete" and got != exact and is_sure:
                breaches[f"B15 C2 M4 X8: complete {call['op']} are not the truth", number][epoch] = got, exact
            elif got > true(name, epoch - reach, end + reach):
                breaches[f"B11 C13: {call['op']} count something twice", number][epoch] = got, exact
    for number, it in enumerate(run["routers"]):
        name, floods = f"c{number}", {f"198.18.{8 * number}.{10 + index}/32": begin + at for index, at in enumerate(it["floods"])}
        error = {epoch: shown.get(name, 0) - true(name, epoch, epoch + 1) for (op, epoch), (_, _, shown) in final.items() if op == "windows"}
        for epoch in (epoch for epoch in error if error[epoch] and error.get(epoch - 1) == 0):  # slack only moves records next door
            end = next(it for it in range(epoch, epoch + 10**6) if not error.get(it))
            if end in error and (off := sum(error[it] for it in range(epoch, end))):
                breaches["B15 C26 X8: a stretch of complete windows does not add up", number][epoch] = end - epoch, off
        precision = {call["epoch"]: call["answer"].get("precision_ms") or 0 for call in calls if call.get("code") == 200 and call["op"] == "windows"}
        for first in (epoch for epoch in error if epoch - 1 not in error):  # records stray no further than the windows say
            end = next(it for it in range(first, first + 10**6) if it not in error)
            stray = 1 + int(max(precision[it] for it in range(first, end)) / 1000 + late(first - 1, end))
            got = true(name, first, end) + sum(error[it] for it in range(first, end))
            if not true(name, first + stray, end - stray) <= got <= true(name, first - stray, end + stray):
                breaches["B15 C2 X8: complete windows in a row are off by more than their precision", number][first] = end - first, got, true(name, first, end)
        for look in looks:
            if false := [target for target in look["targets"] if target.startswith(f"198.18.{8 * number}.") and target not in floods]:
                breaches["B14 D5 D6: a false block", number][look["sent"]] = false
                break
        for target, at in floods.items():
            away = {node for fault in faults if fault["began"] < at + 4 and at < fault["healthy"] + 4 for node in fault["nodes"]}
            heard = [f"collector-{path['collector']}" not in away and not any(a - 4 < at - begin < b + 2 and lossy == index for a, b, lossy in it["losses"]) for index, path in enumerate(it["paths"])]
            if (all if it["style"] == "halves" else any)(heard) and len(away) == len({*map(group_of, away)}) and late(at, at + 3) < 0.15:
                owed, took = owed + 1, next((look["sent"] for look in looks if target in look["targets"]), tally.NEVER) - at
                if took > 3.1 + max(path["turn"] for path in it["paths"]):
                    breaches["B13 D1 X8: a flood is blocked late", number][at] = target, round(took, 1)
    for fault in (it for it in faults if not it["is_back"]):
        breaches["N1 N2: a node did not come back", None][fault["began"]] = fault["nodes"]
    print(f"{len(calls)} requests, {len(faults)} faults, {owed} floods owed, {sum(op == 'windows' for op, _ in final)} of {len(truth)} windows complete, routers up to {late(begin, run['end']):.2f} s late")
    for (promise, number), cases in breaches.items():
        print(f"{promise} ({len(cases)}):", [(round(at - begin, 1), it) for at, it in sorted(cases.items())[:6]])
        if number is not None:
            it = run["routers"][number]
            print("    router", number, it["format"], it["style"], it["paths"], [(round(at), name) for at, name in it["moods"]], it["losses"])
    if breaches:
        print("faults:", "; ".join(f"{it['kind']} {'+'.join(it['nodes'][:4])} {it['began'] - begin:.1f}..{it['ended'] - begin:.1f}" for it in faults))
    return int(bool(breaches))


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("binary")
    for name, default in (("seed", 1), ("seconds", 150), ("routers", 12), ("stops", 0)):
        parser.add_argument("--" + name, type=int, default=default)
    parser.add_argument("--faults", choices=["none", "single", "rough"], default="none")
    parser.add_argument("--lossy", action="store_true")
    parser.add_argument("--sparse", action="store_true")
    parser.add_argument("--out", required=True)
    parser.set_defaults(long=False, skew=False, disks=False, upgrade=None)
    options = parser.parse_args()
    history_rig.private_network()
    folder, rng = options.out, random.Random(options.seed)
    os.makedirs(folder)
    rows = "".join(f"c{n},198.18.{8 * n}.0/21,{LIMIT},10M,100M\n" for n in range(options.routers))
    with history_rig.Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\n" + rows, 3, 2, 1) as cluster:
        begin, groups = time.time(), {}
        run = {**vars(options), "begin": begin, "end": begin + options.seconds + CALM, "routers": [plan_router(rng, options) for _ in range(options.routers)]}
        with open(folder + "/run.json", "w") as out:
            json.dump(run, out)
        if not (routers := os.fork()):
            traffic(cluster, folder, run)
            os._exit(0)
        threads = clients(cluster, folder, run)
        time.sleep(8)
        for name in cluster.role("collector") + cluster.role("aggregator") if options.faults != "none" else ():
            groups.setdefault(group_of(name), []).append([name])
            cluster.copy_disk(name)
        load.inflict(cluster, load.Record(folder, "faults"), options, groups, begin + options.seconds)
        [thread.join() for thread in threads]
        os.waitpid(routers, 0)
        for log in glob.glob(cluster.root + "/*.log"):
            shutil.copy(log, folder)
    return judge(folder)


if __name__ == "__main__":
    sys.exit(judge(sys.argv[1]) if len(sys.argv) == 2 and os.path.isdir(sys.argv[1]) else main())
