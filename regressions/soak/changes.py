"""Several writers change single rows under traffic and faults, while clients read the rows and the counts of rows and links.

usage: python3 changes.py PATH/TO/floodwall --out DIR [--seed N] [--seconds S] [--faults none|single|rough]
       python3 changes.py DIR     # checks a record again

Each row has one writer, who repeats a change under one key until it has a verdict. So a row's history is known without asking
the cluster. The rows lie inside another customer's, and always have traffic. Two routers are links, and one has two collectors.
"""

import argparse
import collections
import glob
import itertools
import json
import os
import random
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator

import history_rig
import load
from history_rig import RATE, Cluster, sleep_until
from promises.record import MARGIN, SERVICE, Record, group_of
from promises.tally import NEVER, Tally
from promises.tally import load as read

OUTER, CALM, IN_FORCE_S = "198.18.0.0/16", 20, 10
# The first two share a customer. The others say which plan they read, and must not be refused for anybody else's change.
CUSTOMERS = ("shared", "shared", "own2", "own3")
ROWS = {f"198.18.{4 * writer + n}.0/24": writer for writer in range(len(CUSTOMERS)) for n in range(3)}
ROUTERS = [("v5", [0]), ("v5", [1, 2])]
LINKS = [f"127.1.0.{n + 1}#1" for n in range(len(ROUTERS))]


def traffic(cluster: Cluster, folder: str, seed: int, end: float) -> None:
    rng, record = random.Random(seed), load.Record(folder, "traffic")
    routers = [load.Router(cluster, n, setup) for n, setup in enumerate(ROUTERS)]
    while (second := int(time.time())) < end:
        sent, late = collections.Counter(), 0.0
        for tick in range(50):
            sleep_until(due := second + 0.01 + tick / 50)
            if time.time() >= second + 1:
                break
            for link, router in zip(LINKS, routers, strict=True):
                rows = rng.sample(list(ROWS), 4) if MARGIN < time.time() - second < 1 - MARGIN else []
                # A link also carries traffic to nobody, which keeps the router from being silent at a second's edges.
                hosts = [row.replace("0/24", str(rng.randrange(1, 255))) for row in rows] + ["198.19.240.7"]
                router.send([(f"203.0.113.{rng.randrange(1, 255)}", host, 1, SERVICE) for host in hosts])
                sent.update(rows + [link] * len(hosts))
            late = max(late, time.time() - due)
        record(epoch=second, late=late, sent=sent)
        sleep_until(second + 1)


def clients(cluster: Cluster, folder: str, seed: int, end: float) -> list[threading.Thread]:
    records = {name: load.Record(folder, "clients-" + name) for name in ("ledger", "traffic")}
    controllers, limits = cluster.role("controller"), itertools.count(10_000_000)

    def ask(rng: random.Random, op: str, path: str, **more: object) -> tuple[int, dict]:
        sent = time.time()
        code, answer = cluster.call(rng.choice(controllers), "GET", path)
        records["traffic"](op=op, path=path, sent=sent, got=time.time(), code=code, answer=answer, **more)
        return code, answer

    def write(rng: random.Random, op: str, row: str, limit: int | None, based_on: int | None) -> tuple[int, dict]:
        path = f"/customers/{CUSTOMERS[ROWS[row]]}/rows/{row}" + (f"?based_on={based_on}" if based_on else "")
        method, body = ("PUT", {"host_pps": str(limit)}) if limit else ("DELETE", None)
        key, sent = f"{rng.getrandbits(128):x}", time.time()
        for tries in itertools.count(1):
            code, answer = cluster.call(rng.choice(controllers), method, path, body, key=key)
            if code not in (-1, 0, 503) or time.time() > end:
                records["ledger"](op=op, row=row, limit=limit, sent=sent, got=time.time(), code=code, tries=tries, answer=answer)
                return code, answer
            time.sleep(0.2)

    def writer(rng: random.Random, number: int) -> Iterator[float]:
        own, present, version = [row for row in ROWS if ROWS[row] == number], set(), 1
        while time.time() < end - CALM:
            row, is_guarded = rng.choice(own), CUSTOMERS[number] != "shared"
            limit = None if row in present and rng.random() < 0.5 else next(limits)
            code, answer = write(rng, "change", row, limit, version if is_guarded else None)
            present = present | {row} if limit else present - {row}
            if is_guarded and code == 200 and rng.random() < 0.2:
                write(rng, "stale", row, next(limits), version)
            while is_guarded and code != 200 and time.time() < end:
                code, answer = ask(rng, "plans", "/plans")
            version = answer["version"] if code == 200 else version
            yield 0.4

    def reader(rng: random.Random, _: int) -> Iterator[float]:
        while True:
            name, by = rng.choice(CUSTOMERS), rng.choice(["prefix", "prefix", "interface"])
            ask(rng, "rows", "/customers/" + name, name=name)
            ask(rng, by, f"/windows/{int(time.time()) - rng.choice([6, 6, rng.randint(6, 60)])}?by={by}&limit=0")
            yield 0.2

    def loop(job: Callable[[random.Random, int], Iterator[float]], number: int) -> None:
        rng = random.Random(f"{seed} {job.__name__} {number}")
        for pause in itertools.takewhile(lambda _: time.time() < end, job(rng, number)):
            time.sleep(2 * pause * rng.random())

    threads = [threading.Thread(target=loop, args=(job, n)) for job in (writer, reader) for n in range(len(CUSTOMERS))]
    for thread in threads:
        thread.start()
    return threads


class Checker(Tally):
    faults_around, faults_in = Record.faults_around, Record.faults_in

    def __init__(self, folder: str) -> None:
        super().__init__(folder)
        self.truth = {it["epoch"]: it for it in read(folder, "traffic")}
        self.changes = {row: [it for it in self.calls if it["op"] == "change" and it["row"] == row] for row in ROWS}
        self.acks = self.ok("change")

    def writes(self) -> None:
        for call in (it for it in self.calls if it["op"] in ("change", "stale")):
            if call["op"] == "stale":
                self.expect(call["code"] == 409, "RW2: a stale change was not refused", call["sent"], call)
                continue
            # A repeat may be refused because its first try took effect, and the reads then show whether it did.
            self.expect(call["code"] == 200 or call["tries"] > 1 and call["code"] in (404, 409), "RW2: a fresh change was refused", call["sent"], call)
            if call["code"] == 200:
                start = call["answer"]["from"]
                self.expect(start > call["sent"] - 0.05, "RW3: a change is dated before it was sent", call["sent"], call)
                if not self.faults_in(call["sent"], call["sent"] + IN_FORCE_S, "controller", linger=6):
                    self.expect(start <= call["sent"] + IN_FORCE_S, "RW4: a change came into force late", call["sent"], call)

    def limits_between(self, row: str, is_past: Callable[[dict], bool], has_begun: Callable[[dict], bool]) -> set[int | None]:
        """A row's limit after its last change that is surely past, and after each later one that may be. None is no row."""
        begun = [it for it in self.changes[row] if has_begun(it)]
        past = max((n + 1 for n, it in enumerate(begun) if is_past(it)), default=0)
        return set([None, *(it["limit"] for it in begun)][past:])

    def reads(self) -> None:
        for call in self.ok("rows"):
            shown = {it["prefix"]: int(it["host_pps"]) for it in call["answer"]["rows"] if it["prefix"] != "*"}
            for row in (row for row, writer in ROWS.items() if CUSTOMERS[writer] == call["name"]):
                allowed = self.limits_between(row, lambda it: it["got"] < call["sent"], lambda it: it["sent"] < call["got"])
                self.expect(shown.get(row) in allowed, "RW1: a row is old, lost or invented", call["sent"], (row, shown.get(row), allowed))

    def is_a_row(self, row: str, epoch: int) -> set[bool]:
        """Only a change that was answered with 200 has a known second."""
        def start(change: dict, otherwise: float) -> float:
            return change["answer"]["from"] if change["code"] == 200 else otherwise

        limits = self.limits_between(row, lambda it: start(it, NEVER) <= epoch, lambda it: start(it, it["sent"]) <= epoch)
        return {limit is not None for limit in limits}

    def windows(self) -> None:
        for call in self.ok("prefix", "interface"):
            answer, at, epoch = call["answer"], call["sent"], call["answer"]["epoch"]
            late = max(self.truth.get(it, {"late": NEVER})["late"] for it in range(epoch - 6, epoch + 3))
            if late < 0.03 and epoch > self.begin + 8 and not self.faults_in(epoch - 8, call["got"], linger=4):
                self.expect(answer["status"] == "complete", "RW5: changes leave a window partial", at, (epoch, answer["missing"]))
            if answer["status"] != "complete" or any(self.truth.get(it, {"late": NEVER})["late"] > 0.03 for it in range(epoch - 1, epoch + 2)):
                continue
            sent, shown = self.truth[epoch]["sent"], {it["key"]: it["packets"] // RATE for it in answer["rows"]}
            if call["op"] == "interface":
                for link in LINKS:
                    # Three records on each side of the second's two edges may land next door.
                    self.expect(abs(shown.get(link, 0) - sent[link]) <= 6, "LK1: a link's count is wrong", at, (epoch, link, shown, sent[link]))
                continue
            for row in ROWS:
                allowed = {sent.get(row, 0) * is_row for is_row in self.is_a_row(row, epoch)}
                self.expect(shown.get(row, 0) in allowed, "RW3: a row counts from another second than it was told", at, (epoch, row, shown.get(row), allowed))
            self.expect(sum(shown.values()) == sum(sent.get(row, 0) for row in ROWS), "C2: a change lost or doubled traffic", at, (epoch, shown, sent))


def judge(folder: str, words: list[str]) -> int:
    checker = Checker(folder)
    for step in (checker.writes, checker.reads, checker.windows, checker.returns):
        step()
    for promise in ("RW1", "RW2", "C2", "LK1"):
        checker.expect(checker.checked[promise] >= 20, "the run saw too little", checker.begin, promise)
    print(f"{len(checker.calls)} requests, {len(checker.faults)} faults, {len(checker.acks)} acknowledged changes")
    return checker.report(["-v", *words])


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--faults", choices=["none", "single", "rough"], default="single")
    parser.add_argument("--out", required=True)
    parser.set_defaults(long=False, skew=False, disks=False, upgrade=None, stops=0)
    options = parser.parse_args()
    history_rig.private_network()
    folder = options.out
    os.makedirs(folder)
    rows = [f"{name},*,10M,100M,1G" for name in sorted({"outer", *CUSTOMERS})] + [f"outer,{OUTER},,,"]
    cluster = Cluster("\n".join(["customer,prefix,host_pps,subnet_pps,prefix_pps", *rows, ""]), 3, 2, 1)
    with open(cluster.dir + "/floodwall.toml", "a") as out:
        out.writelines(f'\n[[exporters.router]]\naddress = "{link[:-2]}"\ninterfaces = {{ 1 = {{ name = "up", speed = "100G" }} }}\n' for link in LINKS)
    with cluster:
        begin, groups = time.time(), {}
        end = begin + options.seconds + CALM
        with open(folder + "/run.json", "w") as out:
            json.dump({**vars(options), "begin": begin, "end": end}, out)
        if not (routers := os.fork()):
            traffic(cluster, folder, options.seed, end)
            os._exit(0)
        threads = clients(cluster, folder, options.seed, end)
        time.sleep(8)
        for name in cluster.nodes if options.faults != "none" else ():
            groups.setdefault(group_of(name), []).append([name])
            cluster.copy_disk(name)
        load.inflict(cluster, load.Record(folder, "faults"), options, groups, begin + options.seconds)
        for thread in threads:
            thread.join()
        os.waitpid(routers, 0)
        for log in glob.glob(cluster.root + "/*.log"):
            shutil.copy(log, folder)
    return judge(folder, [])


if __name__ == "__main__":
    sys.exit(judge(sys.argv[1], sys.argv[2:]) if len(sys.argv) > 1 and os.path.isdir(sys.argv[1]) else main())
