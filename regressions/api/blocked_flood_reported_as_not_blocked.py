"""A flood that a wider rule blocks is reported to the customer as not blocked.

Input: only subnet_pps (300k) is chosen. 900 kpps of UDP go to one address for 15 s. The /24 gets a rule on UDP, which is
installed at once, and the address an alert for the built-in host limit.
Right: no report says that this flood is not blocked.
With --operator the row is alert-only and an operator has blocked the /24 beforehand. With --control host_pps is unlimited.
"""

from answers_rig import *

VICTIM, OPERATOR = "198.18.0.7", "--operator" in sys.argv
ROW = f"acme,198.18.0.0/24,{'unlimited' if CONTROL else ''},300k,{'yes' if OPERATOR else 'no'}\n"


def main():
    with Cluster("customer,prefix,host_pps,subnet_pps,alert_only\n" + ROW) as cluster:
        traffic, onset = Traffic(cluster, "203.0.113.1"), int(time.time()) + 10
        if OPERATOR:
            fw(cluster, "rules", "add", "198.18.0.0/24")
        traffic.play("flood", pace([VICTIM], "udp", 900, onset, onset + 15))
        sleep_until(onset + 3)
        held = cluster.filters()["198.18.0.0/24"]
        if "udp" not in held["protocols"] or held["except"]:
            raise RuntimeError(f"the edge has {held}")
        sleep_until(onset + 35)
        fw(cluster, "attacks")
        attacks = must(cluster, "/attacks")["attacks"]
        said = {attack["target"]: report(cluster, attack["id"])["Response"] for attack in attacks}
        return "not blocked" not in str(said), f"the reports say {said}"


judged(main)
