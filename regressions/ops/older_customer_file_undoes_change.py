"""An older copy of customers.csv, put beside a newer `based-on`, undoes an acknowledged limit, and a false block follows.

Input: one operator takes a copy of customers.csv, as an editor or a spreadsheet does. Another raises acme's limit from
200k to 5M with `customer set`. The first adds a row to the copy, saves it over the folder's file, and reloads with no
--force. Then an address of acme's gets 1M packets a second.

Right: the reload is refused, or the limit stays, and nothing is blocked.
With --control the copy is taken after the other operator's change.
"""

import time

import load_rig
from ops_rig import CONTROL, Cluster, judge, read, say, until, write


def main():
    with Cluster() as cluster:
        traffic = load_rig.Traffic(cluster, "198.18.1.1")
        path = cluster.dir + "/customers.csv"
        copy = read(path)
        say(cluster.must("customer", "set", "acme", "198.18.0.0/16", "host_pps=5M", "host_bps=100G"))
        write(path, (read(path) if CONTROL else copy) + "bolt,198.19.0.0/16,200k,2G\n")
        done = cluster.cli("reload")
        say(done.returncode, done.stdout, done.stderr)
        time.sleep(6)
        traffic.play("usual", [load_rig.record("198.18.0.7", samples=10)])
        blocked = until(lambda: "198.18.0.7/32" in (cluster.filters() or {}), 4)
        return not blocked, f"the reload exits {done.returncode}, and traffic at a fifth of the acknowledged limit is {'' if blocked else 'not '}blocked"


judge(main)
