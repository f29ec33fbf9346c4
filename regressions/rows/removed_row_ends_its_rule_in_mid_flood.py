"""A reseller's /25 inside an ISP's /16 is blocked, with three times the limit of both. The reseller is removed, and the flood goes on.
Its rule must not end for being quiet. With --control the reseller stays."""

import time

from carpet_rig import CONTROL, judge, until

CUSTOMERS = "customer,prefix,host_pps,subnet_pps\nisp,198.18.0.0/16,200k,330k\nreseller,198.18.5.0/25,200k,330k\n"


def steps(cluster):
    cluster.router.flows["usual"] = ("198.18.0.0/16", 200e3, 6, 443, 900)
    time.sleep(8)
    cluster.router.flows["carpet"] = ("198.18.5.0/25", 1e6, 17, 123, 468)
    until("the block", lambda: cluster.filtered("198.18.5.10"))
    time.sleep(5)
    if not CONTROL:
        cluster.run("customer", "remove", "reseller")
    time.sleep(30)
    print(cluster.run("rules"))
    seconds = cluster.open_during("198.18.5.10", lambda: time.sleep(45))
    history = cluster.run("rules", "history")
    print(history)
    if "stayed under the limit" in history:
        return False, f"the rule ended as quiet at three times its limit, and the flood passed for {seconds:.1f} s"
    return seconds == 0, f"no rule ended as quiet, and the flood passed for {seconds:.1f} s"


judge(CUSTOMERS, steps)
