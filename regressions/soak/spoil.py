"""Shows that check.py can fail.   usage: python3 spoil.py DIR

Each copy of the record in DIR is spoiled in one way, and the checker must find more breaches of the promise that this breaks.
"""

import copy
import glob
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor

import check
from promises.tally import load


def answers(lines, op):
    return [it["answer"] for it in lines if it["op"] == op and it["code"] == 200]


def nothing(lines):
    pass


def wrong_window(lines):
    [it for it in answers(lines, "window") if it["status"] == "complete"][-1]["total"]["packets"] -= 1


def unsaved_minute(lines):
    min(answers(lines, "minute")[::-1], key=lambda it: (not it["saved"], it["epoch"]))["saved"] = False


def lost_write(lines):
    lines.append({**next(it for it in lines if it["op"] == "block" and it["code"] == 200), "tag": "lost"})


def stale_read(lines):
    reads = answers(lines, "tokens")
    reads[-1].update(copy.deepcopy(reads[0]))


def stale_change(lines: list[dict]) -> None:
    for call in (it for it in lines if it["op"] == "set-plan" and it["path"].startswith("/customers/")):
        call["based_on"] = 1


def dead_token(lines):
    for call in (it for it in lines if it["op"] == "whoami" and it["code"] == 401):
        call["code"] = 200


def false_filter(lines):
    [it for it in lines if isinstance(it.get("filters"), list)][-1]["filters"].append(["198.18.5.1/32", "r0", [{"protocol": "tcp"}]])


def leaked_name(lines):
    answers(lines, "own-summary")[-1]["note"] = "cust7"


def lost_event(lines):
    lost = lines[len(lines) // 2]["id"]
    lines[:] = [it for it in lines if it["id"] != lost]


def lost_first_attack(lines):
    [it for it in answers(lines, "last-attacks") if not it["unheard"]][-1]["attacks"][-20:] = []


def wrong_first_attacks(lines):
    for record in sorted(answers(lines, "last-attack"), key=lambda it: it["detected_at"])[:60]:
        record["totals"]["dropped"] = {"packets": 10**12, "bytes": 10**14}


def wrong_protocol(lines):
    [rule for it in answers(lines, "rules") for rule in it["rules"] if rule["state"] == "installed" and not rule["orders"]][-1]["matches"].append({"protocol": "gre"})


def doubled_partial_windows(lines):
    for answer in (it for it in answers(lines, "window") if it["status"] == "partial" and it["total"]):
        answer["total"]["packets"] *= 2


def emptied_partial_minutes(lines):
    for answer in (it for it in answers(lines, "minute") if it["status"] == "partial"):
        answer["total"]["packets"] = 0


def no_filters(lines):
    for look in (it for it in lines if isinstance(it.get("filters"), list)):
        look["filters"] = []


def miscounted_incidents(lines: list[dict]) -> None:
    for incident in (it for answer in answers(lines, "last-incidents") for it in answer["incidents"]):
        incident["summary"]["attacks"] -= 1


def no_routes(lines: list[dict]) -> None:
    for it in lines:
        it["destinations"] = []


def stray_route(lines: list[dict]) -> None:
    lines[-15]["destinations"].append("198.18.5.1/32")


SPOILS = [(wrong_window, "clients-traffic", "a complete total is not the truth"),
          (unsaved_minute, "clients-traffic", "a saved minute is unsaved"), (lost_write, "clients-ledger", "an acknowledged write is lost"),
          (stale_read, "clients-ledger", "a read of tokens is old"), (dead_token, "clients-ledger", "expired token was taken"),
          (stale_change, "clients-ledger", "a stale plan was taken"),
          (false_filter, "edges", "a false filter"), (leaked_name, "clients-traffic", "what it must withhold"), (lost_event, "hook", "out of order or missing"),
          (lost_first_attack, "clients-ledger", "an attack's record is gone"), (wrong_first_attacks, "clients-ledger", "more drops than the edges reported"),
          (wrong_protocol, "clients-ledger", "the wrong protocols"),
          (doubled_partial_windows, "clients-traffic", "in a partial window: the total is above"),
          (emptied_partial_minutes, "clients-traffic", "in a partial minute: complete windows are left out"),
          (no_filters, "edges", "after a fault: a lasting flood is not blocked"), (no_filters, "edges", "after a fault: a filter is not restored"),
          (no_filters, "edges", "a flood is blocked late"), (miscounted_incidents, "clients-ledger", "does not count its attacks")]
WITH_BGP = [(no_routes, "routes", "is not at its router"), (stray_route, "routes", "what its edge does not list")]


def judge(case):
    spoil, name, _ = case
    lines = load(sys.argv[1], name)
    spoil(lines)
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/{name}.jsonl", "w") as out:
            out.writelines(json.dumps(it) + "\n" for it in lines)
        for path in glob.glob(os.path.abspath(sys.argv[1]) + "/*.*"):
            if not path.endswith(f"/{name}.jsonl"):
                os.symlink(path, f"{folder}/{os.path.basename(path)}")
        done = subprocess.run([sys.executable, check.__file__, folder], capture_output=True, text=True)
    total = re.search(r"(?m)^(\d+) breaches of", done.stdout)
    assert total and done.returncode == (total[1] != "0"), done.stderr
    return done.stdout


def breaches(report, words):
    return sum(map(int, re.findall(rf"(?m)^\S.*{words}.* \((\d+)\)$", report)))


def main():
    missed, spoils = 0, SPOILS + WITH_BGP * bool(load(sys.argv[1], "routes"))
    with ProcessPoolExecutor(3) as pool:
        reports = pool.map(judge, [(nothing, "hook", ""), *spoils])
        unspoiled = next(reports)
        print("unspoiled:", unspoiled.splitlines()[-1], flush=True)
        for (spoil, _, words), report in zip(spoils, reports):
            is_caught = breaches(report, words) > breaches(unspoiled, words)
            print("right:" if is_caught else "WRONG:", spoil.__name__, "->", words, flush=True)
            missed += not is_caught
    return missed


if __name__ == "__main__":
    sys.exit(main())
