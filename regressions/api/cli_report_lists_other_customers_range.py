"""The report that `floodwall attacks report` writes lists another customer's range, which the API's report leaves out.

Input: acme's 198.18.0.7 is flooded from infected hosts in 198.19.0.0/24, which is bolt's row in the customer file.
Right: the report, which "leaves out ... other customers' ranges", does not hold 198.19.0.0/24, however it is made.
With --control the flood comes from 203.0.113.0/24, which is nobody's.
"""

from api_rig import *


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\nbolt,198.19.0.0/24,100k\n") as cluster:
        traffic = Traffic(cluster, "198.18.0.100")
        time.sleep(6)
        traffic.play("flood", [record("198.18.0.7", source=(0xCB007100 if CONTROL else 0xC6130000) + n) for n in range(1, 5)])
        time.sleep(8)
        (rule,) = must(cluster, "/rules")["rules"]
        served = must(cluster, f"/attacks/{rule['id']}/report").count("198.19.0.")
        written = cluster.cli("attacks", "report", "198.18.0.7", "-o", "-").count("198.19.0.")
        return not served and not written, f"acme's report names bolt's range {written} time(s) from the command line, {served} from the API"


judged(main)
