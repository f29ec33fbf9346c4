"""A carpet floods a /24, half of which is a reseller's row, so there are two rules. The reseller is removed, and a new customer gets a /26 of its addresses.
That /26 gets 2.5 times its new limit, so it must not be left open for over 3 s. With --control the reseller stays."""

import time

from carpet_rig import CONTROL, judge, until

CUSTOMERS = "customer,prefix,host_pps,subnet_pps\nisp,198.18.0.0/16,200k,330k\nreseller,198.18.5.0/25,200k,330k\n"


def steps(cluster):
    cluster.router.flows["usual"] = ("198.18.0.0/16", 200e3, 6, 443, 900)
    time.sleep(8)
    cluster.router.flows["carpet"] = ("198.18.5.0/24", 1e6, 17, 123, 468)
    until("the block", lambda: cluster.filtered("198.18.5.70") and cluster.filtered("198.18.5.200"))
    time.sleep(5)
    if not CONTROL:
        cluster.run("customer", "remove", "reseller")
    time.sleep(10)
    seconds = cluster.open_during("198.18.5.70", lambda: cluster.run("customer", "set", "new", "198.18.5.64/26", "subnet_pps=100k"))
    return seconds <= 3, f"the new customer's addresses had no filter for {seconds:.1f} s in mid-flood"


judge(CUSTOMERS, steps)
