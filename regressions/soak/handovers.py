"""Runs a cluster under uneven load, floods, faults and concurrent clients, records everything, and checks the record.

usage: python3 handovers.py PATH/TO/floodwall [--seed N] [--seconds S] [--faults none|single|rough] [--only ROLE,...] [--out DIR]

  --faults single   at most one fault at a time among the controllers, in each shard, among the collectors and the edges
  --faults rough    majorities are lost too, and whole groups restart together (still one lost disk at a time in a group)
  --only            faults hit only these roles: controller, aggregator, collector, enforcer

It needs root, nft and unshare, and load_rig.py on PYTHONPATH. It makes its own network namespace. The record and the nodes'
logs go to DIR, and `python3 check_handovers.py DIR` checks it again. It takes S + 100 seconds, and about one core.
"""

import argparse
import glob
import itertools
import json
import multiprocessing
import os
import random
import shutil
import socket
import struct
import sys
import threading
import time

import history_rig
import load_rig
from history_rig import RATE, sleep_until

LIMIT = 100_000
FIXED = [(f"cust{n}", f"198.18.{16 * n}.0/20") for n in range(8)] + [("cust1", "198.18.3.0/24"), ("ops", "198.19.200.0/24")]
FLOODED = [f"198.18.{16 * n + k}" for n in range(4) for k in (8, 9)]
# Rows that come and go. Two of each customer's three lie inside another's row and hold floods' victims.
MOVING = {f"move{n}": [f"198.19.{n}.0/24", FLOODED[2 * n] + ".0/24", FLOODED[2 * n + 1] + ".0/24"] for n in range(4)}
OPERATORS_TARGETS = [f"198.19.200.{n}/32" for n in range(1, 7)] + ["198.19.200.0/28"]
COLLECTORS, SHARDS, EDGES, ROUTERS = 3, 3, 3, 6
TICK, MARGIN, CALM = 0.02, 0.08, 85
HEADING = "customer,prefix,host_pps,subnet_pps,prefix_pps\n"


class Record:
    def __init__(self, folder, name):
        self.file, self.lock = open(f"{folder}/{name}.jsonl", "a", buffering=1), threading.Lock()

    def __call__(self, **entry):
        with self.lock:
            self.file.write(json.dumps(entry, separators=(",", ":")) + "\n")


def plan_floods(rng, begin, seconds):
    """A flood is a host or a /24, some routers and some spans. A `hidden` one is not exported where it is filtered.
    An operator withdraws the rules of a `meddled` one."""
    floods, at = [], begin + 10
    subnets = [f"198.18.{n}" for n in range(128) if n % 16 >= 10]
    rng.shuffle(subnets)
    while at < begin + seconds - 15:
        length = rng.choice([2.5, 4, 8, 20, 45])
        spans = [(at, min(at + length, begin + seconds))]
        if rng.random() < 0.3:
            again = spans[0][1] + rng.choice([10, 40, 57, 59, 61, 62, 63])
            spans += [(again, again + 4)] * (again + 4 < begin + seconds)
        is_carpet = rng.random() < 0.15 and bool(subnets)
        subnet = subnets.pop() if is_carpet else rng.choice(FLOODED)
        taken = {flood["target"] for flood in floods}
        in_turn = (f"{subnet}.{(len(floods) + n) % 250 + 1}" for n in range(250))
        hosts = [f"{subnet}.{n}" for n in range(1, 255)] if is_carpet else [next(it for it in in_turn if it + "/32" not in taken)]
        floods.append({"target": f"{subnet}.0/24" if is_carpet else hosts[0] + "/32", "hosts": hosts, "spans": spans,
                       "pps": rng.choice([3, 4, 10]) * LIMIT if not is_carpet else 60 * LIMIT,
                       "limit": 20 * LIMIT if is_carpet else LIMIT, "protocol": rng.choice(["udp", "udp", "tcp", "icmp"]),
                       "routers": rng.sample(range(ROUTERS), rng.choice([1, 1, 2, 6])), "hidden": rng.random() < 0.6,
                       "meddled": length == 45 and rng.random() < 0.6})
        at += rng.expovariate(1 / 3)
    return floods


class V5Router:
    def __init__(self, cluster, number, collector):
        self.inner, self.boot, self.sequence = load_rig.Router(cluster, number, collector), time.time() - 5000, 0

    def send(self, flows):
        for first in range(0, len(flows), 30):
            part, now = flows[first:first + 30], time.time()
            up = int((now - self.boot) * 1000)
            out = struct.pack("!HHIIIIHH", 5, len(part), up, int(now), int(now % 1 * 1e9), self.sequence, 0, RATE)
            self.sequence += len(part)
            for host, protocol, samples, size in part:
                out += struct.pack("!I4sIHHIIIIHHBBBB8x", 0xCB007109, socket.inet_aton(host), 0, 1, 2, samples, samples * size, up, up,
                                   40000, 443, 0, 0x10, load_rig.PROTOCOLS[protocol], 0)
            self.inner.socket.sendto(out, self.inner.to)


class IpfixRouter(load_rig.Router):
    def send(self, flows):
        super().send([load_rig.record(socket.inet_aton(host), protocol, samples, size) for host, protocol, samples, size in flows])


def traffic(cluster, folder, seed, floods, end):
    """The routers and the edges. Nothing to a customer is sent near a second's boundary, so the truth is exact."""
    rng, record = random.Random(seed), Record(folder, "traffic")
    routers = [(V5Router if n % 2 else IpfixRouter)(cluster, n, n % COLLECTORS) for n in range(ROUTERS)]
    edges = cluster.role("enforcer")
    edge_of = [edges[n // 2 % EDGES] for n in range(ROUTERS)]
    held, dropped, lock = {edge: {} for edge in edges}, {edge: {} for edge in edges}, threading.Lock()

    def watch(edge):
        last, noted = None, 0
        while time.time() < end:
            sent = time.time()
            code, answer = cluster.call(edge, "GET", "/filters", timeout=1)
            now = None
            if code == 200:
                now = sorted([it["target"], it["rule_id"], it["protocols"]] for it in answer["filters"])
                held[edge] = {target: protocols for target, _, protocols in now}
            if now != last or sent - noted > 0.25:
                record(kind="filters", edge=edge, sent=sent, got=time.time(), filters="same" if now == last and now is not None else now)
                last, noted = now, sent
            sleep_until(sent + 0.08)

    def report(edge):
        while time.time() < end:
            sent = time.time()
            with lock:
                drops, dropped[edge] = dropped[edge], {}
            if drops:
                body = {"drops": [{"target": target, "packets": packets, "bytes": packets * 100} for target, packets in drops.items()]}
                record(kind="drops", edge=edge, sent=sent, drops=drops, code=cluster.call(edge, "POST", "/drops", body, timeout=1)[0])
            sleep_until(sent + 0.2)

    for edge, job in itertools.product(edges, (watch, report)):
        threading.Thread(target=job, args=(edge,), daemon=True).start()
    hosts = [f"198.18.{rng.choice([0, 1, 2, 3, 3, 4]) + 16 * rng.choice([0, 0, 0, 1, 1, 2, 3, 4, 5, 6, 7])}.{rng.randrange(1, 255)}" for _ in range(1500)]
    hosts += [prefix[:-4] + str(n) for prefixes in MOVING.values() for prefix in prefixes for n in range(251, 255)] * 3
    innocent = ["198.18.5.1", "198.18.37.1"]  # at 0.7 times the limit
    second, truth, owed, due, late, turn = int(time.time()), {}, {}, time.time(), 0, 0
    while time.time() < end:
        for number, router in enumerate(routers):
            now = time.time()
            if int(now) != second:
                record(kind="truth", epoch=second, late=late, counts=[[*key, *value] for key, value in truth.items()])
                second, truth, late = int(now), {}, 0
            flows = [("192.0.2.77", "udp", 1, 100)]
            if MARGIN < now % 1 < 1 - MARGIN:
                for host in rng.choices(hosts, k=(9, 5, 3, 1, 1, 1)[number]):
                    flows.append((host, rng.choice(["tcp", "tcp", "udp", "gre"]), 1, rng.choice([64, 500, 1400])))
                wanted = [(host, [host], 0.7 * LIMIT, "tcp", False) for host in innocent if number == 1]
                wanted += [(flood["target"], flood["hosts"], flood["pps"] / len(flood["routers"]), flood["protocol"], flood["hidden"])
                           for flood in floods if number in flood["routers"] and any(a <= now < b for a, b in flood["spans"])]
                for target, victims, pps, protocol, is_hidden in wanted:
                    samples, owed[target, number] = divmod(owed.get((target, number), 0) + pps / RATE * TICK / (1 - 2 * MARGIN), 1)
                    samples, edge = int(samples), edge_of[number]
                    if protocol in held[edge].get(target, ()):
                        with lock:
                            dropped[edge][target] = dropped[edge].get(target, 0) + samples * RATE
                        if is_hidden:
                            continue
                    if len(victims) == 1:
                        flows += [(victims[0], protocol, samples, 100)] * (samples > 0)
                    else:
                        for _ in range(samples):
                            turn += 1
                            flows.append((victims[turn % len(victims)], protocol, 1, 100))
            router.send(flows)
            if len(flows) > 1 and not (int(time.time()) == second and time.time() % 1 < 0.95):
                late = 9  # this second's truth, and the next one's, are in doubt
            for host, protocol, samples, size in flows[1:]:
                count = truth.setdefault((host, protocol), [0, 0, 0])
                count[:] = count[0] + 1, count[1] + samples * RATE, count[2] + samples * size * RATE
        due += TICK
        late = max(late, time.time() - due)
        due = max(due, time.time() - 0.03)
        sleep_until(due)


def clients(cluster, folder, seed, floods, begin, end, group):
    record, names, serial = Record(folder, "clients-" + group), cluster.role("controller"), itertools.count(1)
    tokens = {}

    def ask(rng, op, method, path, body=None, token=None, at=None, **more):
        at, sent = at or rng.choice(names), time.time()
        code, answer = cluster.call(at, method, path, body, token and tokens[token])
        while code == 200 and op == "attacks" and answer.get("next"):
            code, page = cluster.call(at, method, f"{path}&before={answer['next']}")
            answer = {**page, **{key: answer[key] + page[key] for key in ("attacks", "unheard")}} if code == 200 else page
        if code == 200 and op in ("rules", "history", "alerts"):
            keys = ("id", "target", "protocols", "state", "origin", "reason", "detected_at", "acknowledged_at", "installed_at", "ended_at", "ended_because")
            listed = "alerts" if op == "alerts" else "rules"
            answer[listed] = [{**{key: rule[key] for key in keys}, **{key: (rule["live"] or {}).get(key) for key in ("held", "hold_seconds")}} for rule in answer[listed]]
        if code == 200 and op == "attacks":
            answer["attacks"] = [{key: it[key] for key in ("id", "target", "state", "origin", "ended_at", "totals")} for it in answer["attacks"]]
        shown = {**answer, "token": "..."} if code == 200 and op == "add-token" else answer
        record(op=op, at=at, path=path, body=body, token=token, sent=sent, got=time.time(), code=code, answer=shown, **more)
        return answer if code == 200 else None

    def some_token(rng):
        return rng.choice(list(tokens)[-4:]) if tokens and rng.random() < 0.5 else None

    def operator(rng):
        tag, target = f"w{next(serial)}", rng.choice(OPERATORS_TARGETS)
        if rng.random() < 0.55:
            protocols = rng.sample(["tcp", "udp", "icmp"], rng.randint(1, 3))
            ask(rng, "block", "POST", "/rules", {"target": target, "protocols": protocols, "comment": tag, "replace": rng.random() < 0.5}, some_token(rng), tag=tag)
        else:
            for rule in (ask(rng, "rules", "GET", "/rules") or {"rules": []})["rules"]:
                if rule["target"] == target:
                    ask(rng, "withdraw", "DELETE", f"/rules/{rule['id']}?suppress_seconds=5&comment={tag}", token=some_token(rng), tag=tag, id=rule["id"])
        return 0.6

    def meddler(rng):
        going_on = {flood["target"] for flood in floods if flood["meddled"] and time.time() < flood["spans"][0][1]}
        for rule in (ask(rng, "rules", "GET", "/rules") or {"rules": []})["rules"]:
            if rule["target"] in going_on and rule["state"] != "withdrawing":
                tag = f"w{next(serial)}"
                ask(rng, "withdraw", "DELETE", f"/rules/{rule['id']}?suppress_seconds=12&comment={tag}", tag=tag, id=rule["id"])
        return 3

    def keys(rng):
        if rng.random() < 0.5 or not tokens:
            tag = f"t{next(serial)}"
            made = ask(rng, "add-token", "POST", "/tokens", {"name": tag, "role": "responder"}, tag=tag)
            if made:
                tokens[tag] = made["token"]
                ask(rng, "whoami", "GET", "/whoami", token=tag)
        else:
            name = rng.choice(list(tokens)[-4:])
            ask(rng, "revoke-token", "DELETE", "/tokens/" + name, tag=name)
            ask(rng, "whoami", "GET", "/whoami", token=name)
        ask(rng, "tokens", "GET", "/tokens")
        return 2

    def planner(rng):
        name, value = rng.choice(list(MOVING)), 10**9 + next(serial)
        prefixes = rng.sample(MOVING[name], rng.randint(1, 3))
        if rng.random() < 0.6:
            now = ask(rng, "customer", "GET", "/customers/" + name, name=name)
            if now:
                rows = [{"prefix": prefix, "host_pps": LIMIT, "subnet_pps": 20 * LIMIT, "prefix_pps": value} for prefix in prefixes]
                ask(rng, "set-plan", "PUT", "/customers/" + name, {"based_on": now["based_on"], "rows": rows}, value=value, name=name, based_on=now["based_on"])
        else:
            now = ask(rng, "plan", "GET", "/plans/current")
            if now:
                lines = [line for line in now["customers"].splitlines() if not line.startswith(name + ",")]
                text = "\n".join(lines + [f"{name},{prefix},{LIMIT},{20 * LIMIT},{value}" for prefix in prefixes]) + "\n"
                ask(rng, "set-plan", "POST", "/reload", {"customers": text, "based_on": now["version"]}, value=value, name=name, based_on=now["version"])
        return 12

    followed = [0]

    def follower(rng):
        now = ask(rng, "plans", "GET", "/plans")
        while now and followed[0] < now["version"] and ask(rng, "old-plan", "GET", f"/plans/{followed[0] + 1}"):
            followed[0] += 1
        return 1

    def ledger(rng):
        op, path = rng.choice([("rules", "/rules")] * 4 + [("audit", "/audit?limit=30"), ("history", "/rules/history?limit=40"), ("alerts", "/alerts")])
        ask(rng, op, "GET", path)
        return 0.3

    def attacks(rng):
        found = ask(rng, "attacks", "GET", "/attacks?limit=1000&within=198.18.0.0/16")
        if found and found["attacks"]:
            ask(rng, "attack", "GET", "/attacks/" + rng.choice(found["attacks"][:40])["id"])
        return 2

    def windows(rng):
        epoch = int(time.time()) - rng.choice([rng.randint(1, 7), rng.randint(5, 7), rng.randint(5, 30), rng.randint(5, 118)])
        by = rng.choice(["customer", "customer", "prefix", "subnet", "protocol", "host", "counts", "latest"])
        if by == "latest":
            ask(rng, "latest", "GET", "/windows/latest?by=protocol", by="protocol")
        elif by == "counts":
            targets = [f"198.18.{rng.choice([0, 1, 3, 16, 19])}.{rng.randrange(1, 255)}" for _ in range(12)] + ["198.18.3.0/24", "198.18.16.0/20"]
            ask(rng, "window", "POST", f"/windows/{epoch}/counts", {"targets": targets}, by=by, epoch=epoch)
        else:
            ask(rng, "window", "GET", f"/windows/{epoch}?by={by}&limit={25 if by == 'host' else 0}", by=by, epoch=epoch)
        return 0.12

    def minutes(rng):
        now = int(time.time()) // 60 * 60
        epoch = rng.choice([now - 60, rng.randrange(int(begin) // 60 * 60, now + 1, 60)])
        by = rng.choice(["customer", "customer", "prefix", "subnet", "protocol", "host", "series"])
        if by == "series":
            ask(rng, "series", "GET", f"/series/minutes?from={int(begin) // 60 * 60}&to={now}&step=60")
        else:
            ask(rng, "minute", "GET", f"/minutes/{epoch}?by={by}&limit={25 if by == 'host' else 0}", by=by, epoch=epoch)
        return 0.25

    def loop(job, number):
        rng = random.Random(f"{seed} {job.__name__} {number}")
        while time.time() < end - (CALM - 15 if job in (operator, meddler, keys, planner) else 0):
            time.sleep(job(rng) * 2 * rng.random())

    jobs = [operator] * 4 + [meddler] + [keys] * 2 + [planner] * 2 + [follower] + [ledger] * 3 if group == "ledger" else [windows] * 4 + [minutes] * 3 + [attacks]
    threads = [threading.Thread(target=loop, args=(job, number)) for number, job in enumerate(jobs)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    if group == "ledger":
        for name in names:
            for op, path in (("last-audit", "/audit?limit=0"), ("last-history", "/rules/history?limit=0"), ("rules", "/rules"), ("plans", "/plans")):
                ask(None, op, "GET", path, at=name)
        for it in (ask(None, "attacks", "GET", "/attacks?limit=1000&within=198.18.0.0/16", at=names[0]) or {"attacks": []})["attacks"]:
            ask(None, "last-attack", "GET", "/attacks/" + it["id"], at=names[0])


def nemesis(cluster, record, seed, group, members, is_rough, until):
    rng, everyone = random.Random(f"{seed} {group}"), list(cluster.nodes)
    role = cluster.nodes[members[0]]["role"]
    while True:
        time.sleep(rng.uniform(2, 14) if role == "controller" else rng.uniform(5, 50))
        length = rng.choice([0.3, 1, 3, 6, 12, 25])
        if time.time() + length > until:
            return
        victims = [(cluster.leader() if role == "controller" and rng.random() < 0.6 else None) or rng.choice(members)]
        kind = rng.choice(["kill", "kill", "old", "empty", "pause", "cut", "cut-out", "cut-in", "cut-some", "skew", "copy"])
        if is_rough and rng.random() < 0.4 and kind not in ("skew", "copy"):
            victims += rng.sample([name for name in members if name not in victims], rng.choice([1, 1, 2]))
        began, detail = time.time(), None
        if kind == "copy":
            cluster.copy_disk(victims[0])
        elif kind in ("kill", "old", "empty"):
            cluster.kill(*victims)
            time.sleep(length)
            cluster.change_disk(victims[0], "own" if kind == "kill" else kind)
            for name in rng.sample(victims, len(victims)):
                cluster.start(name)
                time.sleep(rng.choice([0, 0, 3]) * (len(victims) > 1))
        elif kind == "pause":
            [cluster.pause(name) for name in victims]
            time.sleep(length)
            [cluster.resume(name) for name in victims]
        elif kind == "skew":
            detail = rng.choice([-1, 1]) * rng.choice([40, 300, 2000, 90_000, 7_200_000, 40 * 86_400_000])
            cluster.skew(victims[0], detail)
            if rng.random() < 0.4:
                kind = "skew-kill"
                cluster.kill(victims[0])
                cluster.start(victims[0])
            time.sleep(length)
            cluster.skew(victims[0], 0)
        else:
            detail = rng.sample(everyone, len(everyone) // 2) if kind == "cut-some" else everyone
            cut = cluster.cut(*((detail, victims) if kind == "cut-in" else (victims, detail)), both_ways=kind in ("cut", "cut-some"))
            time.sleep(length)
            cluster.heal(cut)
            detail = detail if kind == "cut-some" else None
        ended = time.time()
        is_back = history_rig.wait_for(lambda: all(map(cluster.is_healthy, victims)), 60, 0.2)
        record(kind=kind, role=role, group=group, nodes=victims, began=began, ended=ended, healthy=time.time(), is_back=bool(is_back), detail=detail)
        if kind in ("old", "empty"):
            time.sleep(4)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--faults", choices=["none", "single", "rough"], default="single")
    parser.add_argument("--only", default="controller,aggregator,collector,enforcer")
    parser.add_argument("--out")
    options = parser.parse_args()
    history_rig.private_network()
    folder = options.out or f"record-{options.faults}-{options.seed}"
    os.makedirs(folder)
    rows = [f"{name},{prefix},{LIMIT},{20 * LIMIT},1G\n" for name, prefix in FIXED] + [f"{name},{prefixes[0]},{LIMIT},{20 * LIMIT},{10**9}\n" for name, prefixes in MOVING.items()]
    with history_rig.Cluster(HEADING + "".join(rows), COLLECTORS, SHARDS, EDGES) as cluster:
        begin = time.time()
        end = begin + options.seconds + CALM
        floods = plan_floods(random.Random(options.seed), begin, options.seconds)
        with open(folder + "/run.json", "w") as out:
            json.dump({**vars(options), "begin": begin, "end": end, "floods": floods}, out)
        fork = multiprocessing.get_context("fork")
        workers = [fork.Process(target=traffic, args=(cluster, folder, options.seed, floods, end + 3), daemon=True)]
        workers += [fork.Process(target=clients, args=(cluster, folder, options.seed, floods, begin, end, group), daemon=True) for group in ("ledger", "traffic")]
        [worker.start() for worker in workers]
        groups, record = {}, Record(folder, "faults")
        for name, node in cluster.nodes.items():
            if node["role"] in options.only and options.faults != "none":
                groups.setdefault(node["role"] + str(node.get("shard", "")), []).append(name)
        time.sleep(12)
        [cluster.copy_disk(name) for members in groups.values() for name in members]
        threads = [threading.Thread(target=nemesis, args=(cluster, record, options.seed, *group, options.faults == "rough", begin + options.seconds), daemon=True)
                   for group in groups.items()]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        [worker.join() for worker in workers]
        for name in cluster.dead():
            record(kind="died", role=cluster.nodes[name]["role"], group="", nodes=[name], began=end, ended=end, healthy=end, is_back=False, detail=None)
        for log in glob.glob(cluster.root + "/*.log"):
            shutil.copy(log, folder)
    import check_handovers
    sys.exit(check_handovers.main(folder))


main()
