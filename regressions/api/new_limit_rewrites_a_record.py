"""After a reload, an attack's record judges the seconds before it by the new limit.

Input: an alert-only row with host_pps 100k and a prompt router. A host has 60 kpps of its own for 24 s, and a flood of 300 kpps
for 5 s of those. When all that is over, host_pps is lowered to 50k.
Right: the record still says 5 s.
With --raised: a flood of 300 kpps for 60 s behind a 30 s flow cache gets a rule. Just before its second half is exported,
host_pps is raised to 900k. Right: the record has the 55 s or so that were over the limit of their time, or is a lower bound.
With --control there is no reload.
"""

from answers_rig import *

VICTIM, RAISED = "198.18.0.7", "--raised" in sys.argv


def main():
    with Cluster(f"customer,prefix,host_pps,alert_only\nacme,198.18.0.0/24,100k,{'no' if RAISED else 'yes'}\n") as cluster:
        onset = int(time.time()) + 14
        if RAISED:
            Cache(cluster, "198.18.0.200", 30).flow(VICTIM, 17, 300, onset, onset + 60)
        else:
            traffic = Traffic(cluster, "198.18.0.100")
            traffic.play("own", pace([VICTIM], "tcp", 60, onset - 4, onset + 20))
            traffic.play("flood", pace([VICTIM], "udp", 300, onset, onset + 5))
        sleep_until(onset + (52 if RAISED else 21))
        fw(cluster, "attacks")
        if not CONTROL:
            edit(cluster.dir + "/customers.csv", "100k", "900k" if RAISED else "50k")
            fw(cluster, "reload")
        sleep_until(onset + (200 if RAISED else 75))
        fw(cluster, "attacks")
        [totals] = [attack["totals"] for attack in must(cluster, "/attacks")["attacks"]]
        seconds = totals["flood_seconds"]
        return (seconds >= 50 or not totals["complete"]) if RAISED else seconds <= 6, (
            f"the flood lasted {60 if RAISED else 5} s; the record says {seconds} s and {totals['volume']['packets']} packets, complete: {totals['complete']}")


judged(main)
