"""A customer's row is silently dropped if its first cell, in a column of notes, starts with "# " or is "#".

Input: a sheet whose first column is the operator's ticket or account number: `# 4411` for acme, and `4412` for bolt.
The manual describes no comment lines, and says that other columns are ignored. acme's host is flooded at three times its limit.

Right: the flood is blocked, or the file is refused.
With --control the cell is `4411`.
"""

import time

import load_rig
from ops_rig import CONTROL, Cluster, judge, say, until, write

FILE = f"Ticket,customer,prefix,host_pps\n{'' if CONTROL else '# '}4411,acme,198.18.0.0/16,200k\n4412,bolt,198.19.0.0/16,200k\n"


def main():
    with Cluster("customer,prefix,host_pps\nbolt,198.19.0.0/16,200k\n") as cluster:
        traffic = load_rig.Traffic(cluster, "198.19.1.1")
        write(cluster.dir + "/customers.csv", FILE)
        done = cluster.cli("reload")
        say("reload exits", done.returncode, done.stdout.strip(), done.stderr.strip())
        if done.returncode:
            return True, "the file is refused"
        time.sleep(5)
        traffic.play("flood", [load_rig.record("198.18.0.7", samples=6)])
        is_blocked = bool(until(lambda: "198.18.0.7/32" in cluster.filters(), 6))
        return is_blocked, f"acme's flood is blocked: {is_blocked}; its lookup answers {cluster.api('/lookup/198.18.0.7')[0]}"


judge(main)
