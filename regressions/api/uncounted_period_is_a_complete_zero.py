"""A window or a minute from before a customer was in the file reads as a complete zero, though the series has a gap.

Input: 100 kpps goes to a /24 that no row owns. After 10 s the /24 is added as bolt. Its traffic in a second from
before that is then read from `/windows/{epoch}` and `/windows/{epoch}/counts`.
With --control bolt is in the file from the start.

Right: that second is a gap, a null, an error or its true count. It is never a complete zero.
"""

from answers_rig import *

BEFORE = "customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n"
AFTER = BEFORE + "bolt,198.19.0.0/24,200k\n"


def main():
    with Cluster(AFTER if CONTROL else BEFORE) as cluster:
        second = int(Traffic(cluster, "198.18.200.1").play("usual", [record("198.19.0.7")])) + 8
        time.sleep(10)
        reload(cluster, AFTER)
        time.sleep(4)
        zeros = []
        for path, body in ((f"/windows/{second}", None), (f"/windows/{second}/counts", {"targets": ["198.19.0.7"]})):
            code, answer = api(cluster, path + "?customer=bolt", body)
            print(path, code, answer)
            if code == 200 and answer["status"] == "complete" and (answer["covered"] or {}).get("packets") == 0 and not answer.get("uncounted"):
                zeros.append(path)
    return not zeros, f"a second in which bolt's host got 100,000 packets is a complete zero in {zeros or 'no answer'}"


judged(main)
