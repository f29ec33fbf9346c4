"""Clusters of each earlier release that have some of everything are killed, and started on today's program.

Input: each has an operator's rule, a flood's, an alert, a withdrawal with its suppression, a reload, a script that has banned a host,
a saved minute, and from 0.4.0 on a named token and a revoked one. The new program is killed twice while it may be converting.
The old programs are `floodwall-VERSION` on the PATH.

Right: the API still says all that it said, the edge has its filters before any controller runs, a withdrawal unbans
the host, the same files make no new plan and edited ones do, and the old program refuses the converted folders.
"""

import os
import random
import shutil
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import load_rig
from ops_rig import Cluster, NotJudged, judge, losses, read, until, write

CUSTOMERS = "customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,100k,\nbolt,198.19.0.0/16,100k,true\n"
FLOODED, ALERTED = "198.18.0.7", "198.19.0.7"


def upgrade(release):
    old = shutil.which("floodwall-" + release)
    if not old:
        raise NotJudged(f"floodwall-{release} is not on the PATH")
    cluster = Cluster(CUSTOMERS, program=old)
    calls, config, customers = cluster.root + "/calls", cluster.dir + "/floodwall.toml", cluster.dir + "/customers.csv"
    write(calls, "")
    write(config, read(config) + f'\n[[hook]]\nname = "ban"\nformat = "fastnetmon"\ncommand = ["/bin/sh", "-c", "echo $4 $1 >> {calls}", "sh"]\n')
    with cluster:
        traffic, minute = load_rig.Traffic(cluster, "198.18.9.1"), int(time.time() + 15) // 60 * 60
        write(customers, CUSTOMERS + "cirrus,203.0.113.0/24,100k,\n")
        cluster.must("reload")
        tokens = {}
        if release != "0.3.0":
            tokens = {cluster.must("token", "add", name, "--role", "viewer").strip(): code for name, code in (("ana", 200), ("bo", 401))}
            cluster.must("token", "revoke", "bo")
        time.sleep(8)
        for host in (FLOODED, ALERTED, "198.18.1.7"):
            traffic.play(host, [load_rig.record(socket.inet_aton(host))] * 4)
        until(lambda: len(cluster.filters()) == 2 and cluster.get("/alerts")["alerts"], 20)
        time.sleep(6)
        traffic.end("198.18.1.7")
        time.sleep(3)
        withdrawn = cluster.filters()["198.18.1.7/32"]["rule_id"]
        cluster.api("/rules/" + withdrawn, method="DELETE")
        cluster.api("/rules", {"target": "198.18.5.0/24"})
        cluster.wait_saved(minute)
        time.sleep(12)
        span = f"from={minute}&to={minute + 60}"
        paths = ["/rules", "/alerts", "/rules/history", "/audit", "/tokens", "/plans", "/attacks?within=198.18.1.0/24",
                 "/attacks/" + withdrawn,
                 f"/minutes/{minute}?by=host", f"/series/minutes?{span}", f"/peaks?{span}"]
        before = {path: answer for path in paths for code, answer in [cluster.api(path)] if code == 200}
        print(release, "answers", *before)
        # Before the filter, no drops are now shown as zero, and an incomplete second with nothing seen as unknown.
        attack = before.get("/attacks/" + withdrawn, {"curve": []})
        for second in (second for second in attack["curve"] if second["epoch"] <= attack["detected_at"] // 1000):
            for key in [key for key in ("seen", "dropped") if not (second[key] or {}).get("packets")]:
                del second[key]
        filters, called = cluster.filters(), read(calls)

        cluster.stop(*cluster.nodes, how=signal.SIGKILL)
        cluster.program = os.path.abspath(sys.argv[1])
        for name in [*cluster.nodes] * 2:
            cluster.start(name)
            until(lambda: "converting" in cluster.log(name), 2, 0.001)
            time.sleep(random.uniform(0, 0.003))
            cluster.stop(name, how=signal.SIGKILL)
        cluster.start("enforcer-0")
        wrong = losses(filters, until(cluster.filters, 20), "the edge")
        cluster.start(*cluster.nodes.keys() - {"enforcer-0"})
        cluster.wait_ready()
        time.sleep(8)
        wrong += [loss for path in before for loss in losses(before[path], cluster.api(path)[1], path)]
        wrong += losses(True, "suppressed" in cluster.get("/explain/198.18.1.7")["verdict"], "the suppression")
        wrong += losses(tokens, {token: cluster.api("/rules", token=token)[0] for token in tokens}, "tokens")
        cluster.api("/rules/" + filters[FLOODED + "/32"]["rule_id"], method="DELETE")
        # Before 0.5.0 nothing recorded a script's calls, so a ban is made once more.
        called += f"ban {FLOODED}\n" * (release < "0.5.0") + f"unban {FLOODED}\n"
        until(lambda: read(calls) == called, 20)
        wrong += losses(called, read(calls), "the script's calls")
        write(customers, CUSTOMERS)
        wrong += losses(0, cluster.cli("reload").returncode, "a reload's status")
        wrong += losses(3, max(plan["version"] for plan in cluster.get("/plans")["plans"]), "the plan")

        cluster.stop_all()
        cluster.program = old
        # An enforcer's format is still that of 0.8.0.
        cluster.start(*(converted := ["controller-0"] + ["enforcer-0"] * (release < "0.8.0")))
        if not until(lambda: all(cluster.processes[name].poll() for name in converted), 20):
            wrong.append("the old program runs on converted folders")
        return [f"{release}: {loss}" for loss in wrong]


def main():
    with ThreadPoolExecutor() as pool:
        wrong = [loss for each in pool.map(upgrade, ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"]) for loss in each]
    return not wrong, "\n".join(wrong) or "nothing was lost from any release"


judge(main)
