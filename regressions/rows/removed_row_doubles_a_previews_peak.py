"""A /24 gets a steady 300 kpps under a limit of 450 kpps, most of it in a reseller's /25. The reseller is removed in mid-minute.
`preview` must find nothing over a limit. With --control the reseller stays."""

import json
import time

from carpet_rig import CONTROL, judge, until

CUSTOMERS = "customer,prefix,host_pps,subnet_pps\nisp,198.18.0.0/16,200k,450k\nreseller,198.18.1.0/25,200k,450k\n"


def steps(cluster):
    cluster.router.flows = {"reseller": ("198.18.1.0/25", 280e3, 6, 443, 468), "isp": ("198.18.1.128/25", 20e3, 6, 443, 468)}
    time.sleep(10)
    until("the middle of a minute", lambda: 12 < time.time() % 60 < 40, 70)
    if not CONTROL:
        cluster.run("customer", "remove", "reseller")
    time.sleep(80 - time.time() % 60)
    print(cluster.run("preview", "--from", "10m"))
    found = json.loads(cluster.run("preview", "--from", "10m", "--json"))["past"]["findings"]
    if found:
        return False, f"preview blocks a steady 300 kpps for a peak of {found[0]['peak']['packets'] // 1000} kpps"
    return True, "preview blocks nothing"


judge(CUSTOMERS, steps)
