"""Attack records with exact figures are marked as lower bounds for good.

Input: an unrelated router has a 20 s flow cache. Through a prompt one, a trusted source sends a host 900 kpps for 3 s. After 11 quiet
seconds the host gets a flood of 300 kpps for 5 s. Right: the record has 1.5 M packets and is complete, since its onset is in sight.
With --taken there is no trusted burst, and an operator takes over the rule, which never had a rate limit. With --control there is neither.
"""
from answers_rig import *

HOST, TAKEN = "198.18.0.7", "--taken" in sys.argv


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\n", settings={"trusted": '["192.0.2.9/32"]'}) as c:
        Cache(c, "198.18.0.200", 20)
        t, o = Traffic(c, "198.18.0.100"), int(time.time()) + 32
        if not (CONTROL or TAKEN):
            t.play("trusted", pace([HOST], "tcp", 900, o, o + 3, source=0xC0000209))
        t.play("flood", pace([HOST], "udp", 300, o + 14, o + 19))
        sleep_until(o + 17)
        if TAKEN:
            c.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": HOST + "/32", "packets": 300_000, "bytes": 30_000_000}]})
            must(c, "/rules", {"target": HOST})
        sleep_until(o + 26)
        api(c, "/rules/" + must(c, "/rules")["rules"][0]["id"], None, "DELETE")
        sleep_until(o + 115)
        [attack] = must(c, "/attacks")["attacks"]
        return attack["totals"]["complete"], str(attack["totals"])


judged(main)
