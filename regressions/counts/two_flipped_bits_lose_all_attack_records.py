"""A controller's disk is replaced while each of the other two has one flipped bit, in different attack records.

Input: 120 floods are blocked and withdrawn, and 4,500 alerts make the records outgrow the 4 MiB page cache. One bit of one record's peak is
flipped on controller-1, and one of another record's on controller-2. So every record has a sound copy on those two, and all but two have two.
controller-0 then gets an empty disk, as docs/backup.md says.
Right (U4: "Records are deleted only by age"): the other 118 rules still have their curves and totals.
With --control the bytes are written back as they were.
"""

import re
import shutil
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
    rules = [rule["id"] for rule in sorted(cluster.must("/rules")["rules"], key=lambda it: it["detected_at"])]
    for rule in rules:
        cluster.ask("controller-0", f"/api/v1/rules/{rule}", method="DELETE")
    time.sleep(12)
    cluster.move_clocks(cluster.skew + 130)  # their windows are gone
    time.sleep(10)
    flows += [(f"198.19.{n % 250}.{n // 250 + 1}", "udp", 300 + n % 97, 100 + n % 89) for n in range(4500)] * 2
    time.sleep(10)
    flows.clear()
    time.sleep(12)

    def volumes():
        answers = {rule: cluster.get(f"/attacks/{rule}", at="controller-1") for rule in rules}
        return {rule: it["totals"]["volume"]["packets"] if code == 200 else code for rule, (code, it) in answers.items()}

    before = volumes()
    peaks = {rule: cluster.must(f"/attacks/{rule}")["totals"]["peak"] for rule in rules}
    cluster.kill("controller-0")
    shutil.rmtree(cluster.data_dir("controller-0"))
    for _ in range(4):  # the dashboard reads other attacks, whose pages fill the cache
        page = {"next": ""}
        while page["next"] is not None:
            page = cluster.must("/attacks?customer=watched&limit=500" + (page["next"] and "&before=" + page["next"]), at="controller-1")
    for name, rule in (("controller-1", rules[-1]), ("controller-2", rules[-2])):
        with open(cluster.data_dir(name) + "/attacks.redb", "r+b", buffering=0) as file:
            packets = varint(peaks[rule]["packets"])
            pattern = re.escape(rule.encode()) + b".{5,12}acme.{10,42}?(" + re.escape(packets) + b")" + re.escape(varint(peaks[rule]["bytes"]))
            # Pages that are no longer in use may hold older copies.
            for at in [found.end(1) - 1 for found in re.finditer(pattern, file.read(), re.DOTALL)] or broken("the peak was not found"):
                file.seek(at)
                file.write(bytes([packets[-1] ^ (0 if CONTROL else 64)]))
    cluster.start("controller-0")
    time.sleep(15)
    cluster.wait_healthy(*cluster.role("controller"), seconds=150)
    after = volumes()
    for name in cluster.role("controller"):
        print(name, [line[:220] for line in cluster.log(name).splitlines() if "damaged" in line])
lost = [rule for rule in rules[:-2] if after[rule] < before[rule]]
finish(not lost, f"{len(lost)} of {len(rules) - 2} undamaged records are gone or short, and all controllers answer 200: {[(before[it], after[it]) for it in lost[:5]]}")
