"""A sync splits a row for good, or drops its limits. The list always has the /22 as four /24s.

absent: acme's limits are on its `*` row, and one list lacks the whole /22. wrong: one list gives three /24s to bolt. Then a carpet at 3 times prefix_pps must be blocked.
heir: the /22 has host_pps 2M and goes to bolt, whose `*` row says 200k. 600k must pass (Y4).
--control: no bad list; for heir, the list names the /22 itself.
"""
import sys
import time

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, judge, say, until, write


def main():
    heir = "heir" in sys.argv
    rows = lambda *owners: "".join(f"{it},10.1.{n}.0/24\n" for n, it in enumerate(owners))
    whole = rows(*["acme"] * 4)
    bad = rows("acme", "bolt", "bolt", "bolt") if "wrong" in sys.argv else ""
    lists = ["bolt,10.1.0.0/22\n" if CONTROL else rows(*["bolt"] * 4)] if heir else [whole, whole if CONTROL else bad, whole]
    with Cluster(f"customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,*,1M,1M,200k\nbolt,*,200k,9M,9M\nacme,10.3.0.0/24,,,\nacme,10.1.0.0/22,{'2M' * heir},,\n") as c:
        traffic = Traffic(c, "10.3.0.1")
        for it in lists:
            write(c.root + "/o.csv", "customer,prefix\nacme,10.3.0.0/24\n" + it)
            say(c.must("sync", c.root + "/o.csv"))
        time.sleep(7)
        traffic.play("flood", [record("10.1.3.7")] * 6 if heir else lambda t: [record(f"10.1.{n % 4}.{1 + n // 4 % 200}") for n in range(6 * t, 6 * t + 6)])
        blocked = list(until(c.filters, 8) or [])
        return bool(blocked) != heir, f"blocked: {blocked}; alerts: {len(c.get('/alerts')['alerts'])}"
judge(main)
