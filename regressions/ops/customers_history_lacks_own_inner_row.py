"""With a customer's token, the history of its network lacked its own rows inside it.

acme has a /16 and a /24 inside it, and bolt has another /24 there. All three get traffic. With --control acme has no /24.
Right: acme's history of the /16 has all of acme's packets, and none of bolt's.
"""
import time

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, NotJudged, judge


def main():
    rows = "customer,prefix,host_pps\nacme,198.18.0.0/16,9M\nbolt,198.18.2.0/24,9M\n"
    with Cluster(rows + ("" if CONTROL else "acme,198.18.1.0/24,9M\n")) as cluster:
        token = cluster.must("token", "add", "acme", "--customer", "acme").strip()
        Traffic(cluster, "198.18.0.1").play("inner", [record("198.18.1.7"), record("198.18.2.7")])
        minute = (int(time.time()) + 15) // 60 * 60
        cluster.wait_saved(minute)
        path = f"/series/minutes?from={minute}&to={minute + 60}"
        inner, own = (cluster.get(f"{path}&customer={it}")["summary"]["total"]["packets"] for it in ("bolt", "acme"))
        code, answer = cluster.api(path + "&within=198.18.0.0/16", token=token)
        if not inner or code != 200:
            raise NotJudged(f"the inner rows have {inner} packets, and the answer is {code}")
        shown = answer["summary"]["total"]["packets"]
        return shown == own, f"acme has {own} packets, and its history of the /16 has {shown}"


judge(main)
