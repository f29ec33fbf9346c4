"""`customer remove NAME PREFIX` also removed the customer's total, if that row was the one that gave it.

Input: acme has two rows, and the first gives customer_pps = 200k. That row is removed, and then the `*` row.
With --control a sync removes the first.

Right: the total moves to a `*` row, and goes only with that.
"""

from ops_rig import CONTROL, Cluster, judge, write

HEAD = "customer,prefix,host_pps,customer_pps\n"
REST = "acme,198.18.1.0/24,1M,\nbolt,198.19.0.0/24,1M,\n"


def main():
    with Cluster(HEAD + "acme,198.18.0.0/24,1M,200k\n" + REST) as cluster:
        write(cluster.root + "/owners.csv", HEAD + REST)
        cluster.must(*("sync", cluster.root + "/owners.csv") if CONTROL else ("customer", "remove", "acme", "198.18.0.0/24"))
        if "acme,*,,200k" not in cluster.get("/plans/current")["customers"]:
            return False, "the total went with the row"
        cluster.must("customer", "remove", "acme", "*")
        left = cluster.get("/plans/current")["customers"]
        return left == HEAD + REST, f"the total moved, and without the `*` row the file is {left!r}"


judge(main)
