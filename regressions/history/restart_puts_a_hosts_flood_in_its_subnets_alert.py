"""A /24's record must leave out a flood on one of its hosts, which has a record of its own, also after a controller restarts.

Input: the customer is alert-only. A carpet of 600 kpps on a /24 raises an alert, and goes on. One host in it gets 5 s of TCP at 5 Mpps,
and an alert of its own. When that has ended, one follower is restarted with SIGTERM.
Right (docs/after-an-attack.md: "A record leaves out ... narrower targets that have records of their own"; B25): the /24's peak stays.
With --control nothing is restarted.
"""

import signal
import time

import history_rig as rig
import load_rig

NET, HOST = "198.18.0.0/24", "198.18.0.7"
with rig.Cluster("customer,prefix,host_pps,subnet_pps,alert_only\nacme,198.18.0.0/16,100k,300k,yes\n") as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    record = lambda target: next((it for it in cluster.get("/attacks")["attacks"] if it["target"] == target), None)
    time.sleep(8)
    traffic.play("carpet", lambda tick: [load_rig.record(f"198.18.0.{10 + (6 * tick + n) % 240}") for n in range(6)])
    rig.wait_for(lambda: record(NET), 10) or rig.broken("the carpet got no alert")
    time.sleep(3)
    began = traffic.play("host", [load_rig.record(HOST, "tcp", samples=50)])
    time.sleep(5)
    traffic.end("host")
    rig.wait_for(lambda: record(HOST + "/32")["ended_at"], 80, 0.5) or rig.broken("the host's alert did not end")
    time.sleep(8)
    before, follower = record(NET)["totals"], next(name for name in cluster.role("controller") if name != cluster.leader())
    if not rig.is_control():
        cluster.signal(follower, signal.SIGTERM)
        cluster.processes[follower].wait()
        cluster.start(follower)
    rig.sleep_until(began + 127)
    after = record(NET)["totals"]
rig.finish(after["peak"]["packets"] < 900_000, f"the carpet of 600 kpps had {before}, and now has {after}")
