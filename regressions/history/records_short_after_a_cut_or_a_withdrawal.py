"""Records must be whole or marked at every moment of a cut among all controllers, and whole after a withdrawal.

Input: the plan has a trusted source. Two hosts get alerts and one a rule, each for 300 kpps. All controllers are cut from one another
for 15 s, and each is asked twice a second. Later the rule is withdrawn in mid-flood.
Right: no answer that has an upper end is over eight seconds short, and the rule's record has all of its seconds.
With --control nothing is cut.
"""

import time

import history_rig as rig
import load_rig

PPS, RULED = 300_000, "198.19.0.7/32"
ROWS = "customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,100k,yes\nbolt,198.19.0.0/16,100k,\n"


def has_upper_end(totals):
    """A flood that begins late in a second has a range for its duration, so its totals are whole but never `complete`."""
    return any(totals[it] for it in ("complete", "peak_at_most", "volume_at_most", "flood_seconds_at_most"))


rig.private_network()
with rig.Cluster(ROWS, settings={"trusted": '["192.0.2.9/32"]'}) as cluster:
    traffic, controllers = load_rig.Traffic(cluster, "198.18.9.1"), cluster.role("controller")
    time.sleep(8)
    began = traffic.play("floods", [load_rig.record(host, samples=3) for host in ("198.18.0.7", "198.18.1.7", "198.19.0.7")])
    rule = rig.wait_for(lambda: cluster.rule(RULED), 5) or rig.broken("the flood got no rule")
    shortfalls = []

    def watch(seconds):
        until = time.time() + seconds
        while time.time() < until:
            for name in controllers:
                due, (code, answer) = time.time() - began, cluster.call(name, "GET", "/attacks")
                totals = [it["totals"] for it in answer["attacks"]] if code == 200 else []
                shortfalls.extend(due - it["volume"]["packets"] / PPS for it in totals if has_upper_end(it))
            time.sleep(0.5)

    watch(12)
    for number in [] if rig.is_control() else range(2):
        cluster.cut([controllers[number]], controllers[number + 1:])
    watch(15)
    cluster.heal()
    watch(25)
    if cluster.call(controllers[0], "DELETE", "/rules/" + rule["id"])[0] != 200 or not shortfalls or traffic.worst_lag > 0.3:
        rig.broken("the rule was not withdrawn, no record was ever whole, or the script was held up")
    lasted = time.time() - began
    time.sleep(15)
    recorded = cluster.get("/attacks/" + rule["id"])["totals"]["volume"]["packets"] / PPS
    rig.finish(max(shortfalls) <= 8 and recorded >= lasted - 1,
               f"{len(shortfalls)} whole answers lacked at most {max(shortfalls):.1f} s; the rule's record has {recorded:.1f} of {lasted:.1f} s")
