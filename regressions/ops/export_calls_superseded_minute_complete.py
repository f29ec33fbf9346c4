"""`export` calls a minute `complete` and `exact` though the cluster knows that it lacks later records.

Input: a minute is saved as complete. Then a router exports 3,000 more records of that minute, so it is marked `superseded`.

Right (docs/sketches.md): history shows a superseded minute as partial, as `export --customer` does. No line of any `export`
is `complete` and low. With --control no late record is sent.
"""

import json
import time

import load_rig
from ops_rig import CONTROL, Cluster, NotJudged, judge, say, until


def main():
    with Cluster() as cluster:
        traffic = load_rig.Traffic(cluster, "198.18.1.1")
        minute = int(time.time() + 8) // 60 * 60 + 60
        if cluster.wait_saved(minute)["status"] != "complete":
            raise NotJudged("the minute is partial")
        if not CONTROL:
            traffic.is_over = True
            traffic.join()
            for n in range(12):
                late = [load_rig.record(f"198.18.{10 + n}.{host}") for host in range(250)]
                traffic.router.send(late, lag=time.time() - (minute + 40.5 + n))
            for _ in range(500):
                traffic.router.send(traffic.background[:1])
                time.sleep(0.01)
            if not until(lambda: cluster.get(f"/minutes/{minute}").get("superseded"), 15):
                raise NotJudged("the minute is not superseded")
        sent, wrong = sum(traffic.router.packets.get(minute + n, 0) for n in range(60)), []
        for options in (["--customer", "acme"], [], ["--by", "prefix"]):
            line = json.loads(cluster.must("export", "--from", minute, "--to", minute + 60, "--json", *options))
            say("export", *options, "gives", line["status"], line["records"], "of", sent)
            wrong += [options] * (line["status"] == "complete" and line["records"] < sent - 5)
        return not wrong, f"{len(wrong)} of 3 exports are complete and low"


judge(main)
