"""A steady carpet floods a /24, half of which is a reseller's row. The reseller is removed, and a new customer gets a /26.
The other half is flooded throughout and never changes hands, so no complete second of the /24's record may be zero. With --control nothing is changed."""

import time

from carpet_rig import CONTROL, NotJudged, judge, until

CUSTOMERS = "customer,prefix,host_pps,subnet_pps\nisp,198.18.0.0/16,200k,330k\nreseller,198.18.5.0/25,200k,330k\n"


def steps(cluster):
    cluster.router.flows["usual"] = ("198.18.0.0/16", 200e3, 6, 443, 900)
    time.sleep(8)
    cluster.router.flows["carpet"] = ("198.18.5.0/24", 1e6, 17, 123, 468)
    began = time.time()
    until("the block", lambda: cluster.filtered("198.18.5.70") and cluster.filtered("198.18.5.200"))
    time.sleep(5)
    if not CONTROL:
        cluster.run("customer", "remove", "reseller")
        time.sleep(10)
        cluster.run("customer", "set", "new", "198.18.5.64/26", "subnet_pps=100k")
    time.sleep(5)
    ended = time.time()
    time.sleep(15)
    zeros = {}
    for attack in cluster.get("attacks")["attacks"]:
        points = [point for point in cluster.get(f"attacks/{attack['id']}")["curve"] if began + 2 < point["epoch"] < ended]
        empty = [point for point in points if point["seen"] and point["seen"]["packets"] == 0 and point["complete"]]
        print(attack["target"], attack["customer"], len(points), "seconds, and these zeros:", empty)
        if attack["target"] == "198.18.5.0/24":
            zeros[attack["id"]] = len(empty)
    if not zeros:
        raise NotJudged("the /24 has no record")
    return not any(zeros.values()), f"the /24's record has {sum(zeros.values())} complete seconds of 0 pps amid a steady 500 kpps"


judge(CUSTOMERS, steps)
