"""After a backup, acme's name goes to a new customer on other addresses, or with --control another name does. A restore undoes that."""

import json
import shutil
import time
from collections.abc import Iterable

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, NotJudged, until

ROWS = "customer,prefix,host_pps\nacme,198.18.0.0/24,200k\nbolt,198.18.9.0/24,200k\n"
VICTIM, NAME = "198.19.7.7", "zeta" if CONTROL else "acme"


def start_traffic(cluster: Cluster) -> Traffic:
    traffic = Traffic(cluster, "198.18.9.1")
    time.sleep(7)
    return traffic


def give_the_name_away(cluster: Cluster) -> int:
    """Returns the minute in which that was done."""
    cluster.must("customer", "remove", "acme")
    cluster.must("customer", "set", NAME, "198.19.7.0/24", "host_pps=200k")
    return int(time.time()) // 60 * 60


def attack_the_namesake(cluster: Cluster, traffic: Traffic) -> int:
    """Floods it until it has a rule, and withdraws that. Returns the minute of the block."""
    traffic.play("flood", [record(VICTIM)] * 6)
    if not until(lambda: VICTIM + "/32" in (cluster.filters() or {}), 20):
        raise NotJudged("the flood got no rule")
    minute = int(time.time()) // 60 * 60
    time.sleep(4)
    traffic.end("flood")
    time.sleep(3)
    cluster.must("rules", "withdraw", VICTIM)
    time.sleep(4)
    return minute


def put_back(cluster: Cluster, name: str) -> None:
    """Gives a controller its backup, and keeps its newer attack records."""
    shutil.move(cluster.data(name) + "/attacks.redb", cluster.root + "/newer")
    cluster.restore(name)
    shutil.move(cluster.root + "/newer", cluster.data(name) + "/attacks-newer.redb")


def declare_and_start(cluster: Cluster) -> None:
    """The controllers must have been stopped."""
    cluster.declare_restore("--from", "controller-0")
    cluster.start(*cluster.role("controller"))
    cluster.wait_ready()
    cluster.must("plan", "pull")


def verdict(cluster: Cluster, minutes: Iterable[int] = ()) -> tuple[bool, str]:
    """It is right if operators see the other customer's addresses, and neither a new token nor a report for the first acme does."""
    token = cluster.must("token", "add", "first-acme", "--customer", "acme").strip()
    time.sleep(8)
    paths = ["/attacks", "/incidents", "/summary"]
    paths += [path for it in minutes for path in (f"/minutes/{it}?by=host", f"/peaks?from={it}&to={it + 60}")]
    if not any("198.19.7." in json.dumps(cluster.api(path)[1]) for path in paths):
        return False, "the operator is shown nothing of the other customer"
    if cluster.api("/attacks", token=token)[0] != 200:
        return False, "the first acme's token is not answered"
    report = str(cluster.api("/summary/report?customer=acme")[1])
    if "acme" not in report:
        return False, "the operator gets no report"
    shown = [path for path in paths if "198.19.7." in json.dumps(cluster.api(path, token=token)[1])]
    shown += ["the operator's report"] * ("198.19.7." in report)
    return not shown, f"the first acme is shown the other customer in {shown}"
