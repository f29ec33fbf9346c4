"""Shows that check.py can fail.   usage: python3 spoil.py DIR

DIR is a record with no breach. Each copy of it is spoiled in one way, and the checker must name the promise that this breaks.
"""

import copy
import glob
import json
import os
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


def dead_token(lines):
    [it for it in lines if it["op"] == "whoami" and it["code"] == 401][-1]["code"] = 200


def false_filter(lines):
    [it for it in lines if isinstance(it.get("filters"), list)][-1]["filters"].append(["198.18.5.1/32", "r0", [{"protocol": "tcp"}]])


def leaked_name(lines):
    answers(lines, "own-summary")[-1]["note"] = "cust7"


def lost_event(lines):
    lost = lines[len(lines) // 2]["id"]
    lines[:] = [it for it in lines if it["id"] != lost]


SPOILS = [(nothing, "hook", "breaches of"), (wrong_window, "clients-traffic", "a complete total is not the truth"),
          (unsaved_minute, "clients-traffic", "a saved minute is unsaved"), (lost_write, "clients-ledger", "an acknowledged write is lost"),
          (stale_read, "clients-ledger", "a read of tokens is old"), (dead_token, "clients-ledger", "expired token was taken"),
          (false_filter, "edges", "a false filter"), (leaked_name, "clients-traffic", "what it must withhold"), (lost_event, "hook", "out of order or missing")]


def is_judged_rightly(case):
    spoil, name, words = case
    lines = load(sys.argv[1], name)
    spoil(lines)
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/{name}.jsonl", "w") as out:
            out.writelines(json.dumps(it) + "\n" for it in lines)
        for path in glob.glob(os.path.abspath(sys.argv[1]) + "/*.json*"):
            if not path.endswith(f"/{name}.jsonl"):
                os.symlink(path, f"{folder}/{os.path.basename(path)}")
        done = subprocess.run([sys.executable, check.__file__, folder], capture_output=True, text=True)
    is_right = words in done.stdout and done.returncode == (spoil is not nothing)
    print("right:" if is_right else "WRONG:", spoil.__name__, "->", words, flush=True)
    return is_right


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        sys.exit(not all(list(pool.map(is_judged_rightly, SPOILS))))
