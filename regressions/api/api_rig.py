"""What the cases about the API and the command line share, on top of load_rig."""

import json
import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from load_rig import Cluster, Router, Traffic, record  # noqa: F401

CONTROL = "--control" in sys.argv[2:]


def finish(right, figure):
    print(("right: " if right else "WRONG: ") + figure)
    sys.exit(0 if right else 1)


def broken(why):
    print("NOT JUDGED: " + why)
    sys.exit(2)


def judged(main):
    """Runs a case. A failure of the rig itself is neither right nor wrong."""
    if len(sys.argv) < 2:
        broken(f"usage: {sys.argv[0]} PATH/TO/floodwall [--control]")
    try:
        right, figure = main()
    except Exception as error:
        broken(repr(error))
    finish(right, figure)


def fw(cluster, command, *rest, folder=None, token=None):
    """Runs a command on the cluster's folder, or on a copy of it."""
    env = {name: value for name, value in os.environ.items() if name != "FLOODWALL_TOKEN"}
    env.update({"FLOODWALL_TOKEN": token} if token else {})
    line = [cluster.binary, command, folder or cluster.dir, *map(str, rest)]
    done = subprocess.run(line, capture_output=True, text=True, timeout=90, env=env)
    said = (done.stdout + done.stderr).strip().splitlines()
    print(f"$ floodwall {command} DIR {' '.join(map(str, rest))}  [exit {done.returncode}]")
    for text in said[:8]:
        print("    " + text[:200])
    return done


def api(cluster, path, body=None, method=None):
    return cluster.ask("controller-0", "/api/v1" + path, body, method, timeout=20)


def must(cluster, path, body=None, method=None):
    code, answer = api(cluster, path, body, method)
    if code != 200:
        raise RuntimeError(f"{path}: {code} {answer}")
    return answer


def until(test, seconds, what):
    deadline = time.time() + seconds
    while not (found := test()):
        if time.time() > deadline:
            raise RuntimeError(f"{what} did not happen in {seconds} s")
        time.sleep(0.2)
    return found


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def blocked(cluster):
    return sorted(rule["target"] for rule in must(cluster, "/rules")["rules"])


def read(path):
    with open(path) as file:
        return file.read()


def write(path, text):
    with open(path, "w") as file:
        file.write(text)


def edit(path, old, new):
    text = read(path)
    if old not in text:
        raise RuntimeError(f"{old!r} is not in {os.path.basename(path)}")
    write(path, text.replace(old, new, 1))


def as_json(done):
    return json.loads(done.stdout)
