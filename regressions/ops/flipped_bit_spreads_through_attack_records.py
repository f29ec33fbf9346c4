#!/usr/bin/env python3
"""An attack's record, after one bit has flipped on the disk of one running controller.

Input: 120 floods of 800k packets a second are blocked and withdrawn. Then 4,500 alerts make the records outgrow the 4 MiB page cache, as
any month of attacks does. One bit of the first flood's peak is flipped in controller-0's attacks.redb. The other two copies are sound. Then the
controllers are restarted one at a time, controller-0 last.
Right (issue 23: "Every key and value that an answer rests on is checked, and a damaged copy is refilled from a sound one, by itself
and with no abort"): the peak is as it was, before and after the restarts.
With --control the byte is written back as it was.
"""

import os
import re
import time

from counts_rig import CONTROL, Cluster, Router, broken, finish

LIMITS = "200k,20G,1G,10T,10G,100T"
CUSTOMERS = ("customer,prefix,host_pps,host_bps,subnet_pps,subnet_bps,prefix_pps,prefix_bps,alert_only\n"
             f"acme,198.18.0.0/16,{LIMITS},no\nwatched,198.19.0.0/16,{LIMITS},yes\n")


def varint(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


with Cluster(CUSTOMERS) as cluster:
    flows = []
    Router(cluster, lambda _: flows)
    time.sleep(7)
    flows += [(f"198.18.{n}.7", "udp", 40, 500) for n in range(120)] * 20
    time.sleep(6)
    flows.clear()
    time.sleep(3)
    rules = sorted((rule["detected_at"], rule["id"]) for rule in cluster.must("/rules")["rules"])
    for _, rule in rules:
        cluster.ask("controller-0", f"/api/v1/rules/{rule}", method="DELETE")
    rule = rules[0][1]
    flows += [(f"198.19.{n % 250}.{n // 250 + 1}", "udp", 300 + n % 97, 100 + n % 89) for n in range(4500)] * 2
    time.sleep(15)
    flows.clear()
    time.sleep(15)

    def peak(at="controller-1"):
        return cluster.must(f"/attacks/{rule}", at=at)["totals"]["peak"]

    def browse():
        """Reads other attacks, as the dashboard does."""
        page, count = {"next": ""}, 0
        while page["next"] is not None:
            page = cluster.must("/attacks?customer=watched&limit=500" + (page["next"] and "&before=" + page["next"]), at="controller-1")
            count += len(page["attacks"])
        return count

    before, seen = peak(), []
    if browse() < 3000:
        broken("too few alerts were recorded")
    with open(cluster.data_dir("controller-0") + "/attacks.redb", "r+b", buffering=0) as file:
        packets = varint(before["packets"])
        pattern = re.escape(rule.encode()) + b".{5,12}acme.{10,42}?(" + re.escape(packets) + b")" + re.escape(varint(before["bytes"]))
        # Pages that are no longer in use may hold older copies.
        places = [found.end(1) - 1 for found in re.finditer(pattern, file.read(), re.DOTALL)]
        if not places:
            broken("the peak was not found in the file")
        for at in places:
            file.seek(at)
            file.write(bytes([packets[-1] ^ (0 if CONTROL else 64)]))
    for _ in range(6):
        browse()
        time.sleep(4)
        seen.append(peak()["packets"])
    if cluster.dead():
        print(cluster.log("controller-0")[-600:])
        finish(False, f"controller-0 ended with {cluster.processes['controller-0'].returncode}")
    for name in ("controller-2", "controller-1", "controller-0"):
        cluster.kill(name)
        cluster.start(name)
        cluster.wait_healthy(name, seconds=150)
    after = peak()["packets"]
    print(os.path.getsize(cluster.data_dir('controller-0') + '/attacks.redb'), len(places), seen, [line for line in cluster.log("controller-0").splitlines() if "damaged" in line])
finish({*seen, after} == {before["packets"]}, f"a peak of {before['packets']} packets read {max(seen)}, and {after} after a rolling restart")
