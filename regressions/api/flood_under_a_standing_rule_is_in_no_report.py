"""A flood on a target that has an operator's standing rule is dated by that rule, and so is missing from its own period.

Input: an operator blocks memcached on a host, with no end. Ten seconds later a period begins. Four seconds into it the host
gets 600 kpps of NTP for 8 s, which is detected and blocked. `/summary` is read for that period and for the one before.
With --control the standing rule is on another host.

Right: the period in which the flood came has one attack, which is dated in it, and the earlier period, which had no flood, has none.
"""

from answers_rig import *

HOST = "198.18.0.7"


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
        traffic, start = Traffic(cluster, "198.18.200.1"), int(time.time())
        must(cluster, "/rules", {"target": "198.18.0.8" if CONTROL else HOST, "matches": ["udp src-port 11211"]})
        time.sleep(10)
        border = int(time.time())
        time.sleep(4)
        traffic.play("flood", [record(HOST, samples=6, size=468, ports=(123, 40000))])
        until(lambda: any("ntp" in rule["matches_text"] or "123" in rule["matches_text"] for rule in must(cluster, "/rules")["rules"]),
              8, "a block of the flood")
        time.sleep(8)
        traffic.end("flood")
        time.sleep(12)
        periods = ((start, border), (border, int(time.time())))
        before, during = (must(cluster, f"/summary?customer=acme&from={first}&to={end}")["summary"] for first, end in periods)
        dates = [it["began_at"] // 1000 - border for it in must(cluster, f"/summary?from={border}")["largest"]]
        fw(cluster, "report", "--customer", "acme", "--from", border)
        fw(cluster, "attacks", "--from", border)
        incidents = len(must(cluster, "/incidents")["incidents"])
    return (before["attacks"], during["attacks"]) == (0, 1) and dates[0] >= 0, (
        f"the flood's own period has {during['attacks']} attacks; the quiet period before it has {before['attacks']}, "
        f"with a peak of {before['peak']['at_least']['packets']} pps; incidents: {incidents}; it is dated {dates} s into its period")


judged(main)
