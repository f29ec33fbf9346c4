"""A stale download still replaces the plan, if another download of the same plan came in by a restart or POST /reload.

Input: two operators download plan 1. Ana adds a customer to hers, puts it in the folder, and restarts the controllers. A rule is added
for that customer. Bob then puts his download in the folder, and the controllers restart. With --control Ana uses `floodwall reload`.

Right: Bob's file is not based on the plan in force, so Ana's customer and its rule stay.
"""

import time

from ops_rig import CONTROL, CUSTOMERS, Cluster, judge, until, write


def main():
    with Cluster() as cluster:
        path, download = cluster.dir + "/customers.csv", "# Based on plan 1\n" + CUSTOMERS
        in_force = lambda: cluster.get("/plans/current")["customers"]
        write(path, download + "cirrus,198.19.0.0/24,200k,2G\n")
        cluster.must("reload") if CONTROL else cluster.restart(*cluster.role("controller"))
        until(lambda: not cluster.cli("rules", "add", "198.19.0.7").returncode, 20, 1)
        cluster.must("rules", "show", "198.19.0.7")
        write(path, download + "dune,198.19.1.0/24,200k,2G\n")
        cluster.restart(*cluster.role("controller"))
        time.sleep(8)
        rules = cluster.get("/rules")["rules"]
        return "cirrus" in in_force(), f"cirrus is {'kept' if 'cirrus' in in_force() else 'gone'}, and there are {len(rules)} rules"


judge(main)
