"""After the backup, acme leaves and its name goes to a new customer on other addresses, which is attacked. The backup is restored.

The plan in force then has the first acme again. With --control the new customer has another name.
Right: a token for the first acme shows nothing of the second one's attack, addresses or traffic.
"""
import json
import shutil
import time

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, judge, say, until

VICTIM, NAME = "198.19.7.7", "zeta" if CONTROL else "acme"


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,200k\nbolt,198.18.9.0/24,200k\n") as c:
        traffic = Traffic(c, "198.18.9.1")
        time.sleep(6)
        c.back_up("controller-0")
        c.must("customer", "remove", "acme")
        c.must("customer", "set", NAME, "198.19.7.0/24", "host_pps=200k")
        traffic.play("flood", [record(VICTIM)] * 6)
        until(c.filters, 10)
        minute = int(time.time()) // 60 * 60
        time.sleep(4)
        traffic.end("flood")
        time.sleep(3)
        c.must("rules", "withdraw", VICTIM)
        time.sleep(8)
        c.wait_saved(minute)
        c.stop(*c.role("controller"))
        shutil.move(c.data("controller-0") + "/attacks.redb", c.root + "/newer")
        c.restore("controller-0")
        shutil.move(c.root + "/newer", c.data("controller-0") + "/attacks-newer.redb")
        c.declare_restore("--from", "controller-0")
        c.start(*c.role("controller"))
        c.wait_ready()
        c.must("plan", "pull")
        token = c.must("token", "add", "first-acme", "--customer", "acme").strip()
        time.sleep(5)
        shown = []
        for path in ["/attacks", "/incidents", f"/summary?from={minute - 60}", f"/minutes/{minute}?by=host", f"/peaks?from={minute}&to={minute + 60}"]:
            code, answer = c.api(path, token=token)
            say(path, code, str(answer)[:300])
            shown += [path] * ("198.19.7." in json.dumps(answer))
        report = str(c.api("/summary/report?customer=acme")[1])
        shown += ["the operator's report"] * ("198.19.7." in report)
        if VICTIM not in json.dumps(c.api("/attacks")[1]) or "acme" not in report:
            return False, "the operator is not shown the attack, or gets no report"
        return not shown, f"the first acme's token shows the other customer's addresses in {shown}"


judge(main)
