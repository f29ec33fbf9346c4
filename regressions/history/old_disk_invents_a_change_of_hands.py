"""A controller that comes back on an old disk must not invent a second, overlapping record of a rule for one owner.

A rule stands on a host of acme. Controller-2's disk is copied. The /24 goes to beta, an unrelated reload follows, and
over five minutes later the /24 goes back. Controller-2 restarts on the copy (--empty: on none; --control: on its own).
usage: PROGRAM [--empty] [--control]      It takes six minutes.
"""
import sys
import time

import history_rig as h

h.private_network()
BASE = "customer,prefix,host_pps\nacme,198.18.0.0/16,100000\n"
with h.Cluster(BASE) as c:
    def reload(more):
        code, answer = c.call("controller-0", "POST", "/reload", {"customers": BASE + more, "based_on": c.get("/plans")["version"]})
        assert code == 200, answer
        h.sleep_until(answer["from"] + 1)
    assert h.wait_for(lambda: c.call("controller-0", "POST", "/rules", {"target": "198.18.0.7/32"})[0] == 200, 20)
    time.sleep(7)
    c.copy_disk("controller-2")
    reload("beta,198.18.0.0/24,100000\n")
    reload("beta,198.18.0.0/24,100000\nother,198.19.0.0/24,100000\n")
    time.sleep(303)
    reload("other,198.19.0.0/24,100000\n")
    time.sleep(3)
    listed = lambda: sorted((it["detected_at"], it["ended_at"], it["customer"]) for it in c.get("/attacks")["attacks"])
    before = listed()
    c.kill("controller-2")
    c.change_disk("controller-2", "own" if h.is_control() else "empty" if "--empty" in sys.argv else "old")
    c.start("controller-2")
    c.wait_ready()
    time.sleep(12)
    after = listed()
    h.finish(after == before, f"{len(before)} records before, {len(after)} after: {after}")
