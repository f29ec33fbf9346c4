"""The seconds and minutes before a row existed are still complete zeros everywhere but in /series/minutes.

Input: 50 kpps flow to 198.19.8.7 throughout. Its /24 is nobody's at first, and is then added as bolt's.
Right: the earlier seconds of that network are gaps, partial or refused, since that traffic "belonged to no row at the time".
With --control bolt has the /24 from the start.
"""

from api_rig import *

ROW = "bolt,198.19.8.0/24,1M\n"


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,1M\n" + (ROW if CONTROL else "")) as cluster:
        traffic = Traffic(cluster, "198.18.0.100")
        traffic.play("steady", lambda tick: [record("198.19.8.7")] * (tick % 2))
        time.sleep(20)
        last = int(time.time()) - 1
        if not CONTROL:
            write(cluster.dir + "/customers.csv", read(cluster.dir + "/customers.csv") + ROW)
            cluster.cli("reload")
        time.sleep(8)
        zeros = {}
        for scope in ("within=198.19.8.0/24", "customer=bolt"):
            points = must(cluster, f"/series/seconds?{scope}&from={last - 10}&to={last}")["points"]
            zeros[scope] = sum(point["status"] == "complete" and point["count"]["packets"] == 0 for point in points)
        code, one = api(cluster, f"/windows/{last - 1}/counts", {"targets": ["198.19.8.7"]})
        print(code, one)
        return not any(zeros.values()), f"of ten seconds in which 50 kpps flowed, these many are complete zeros in /series/seconds: {zeros}"


judged(main)
