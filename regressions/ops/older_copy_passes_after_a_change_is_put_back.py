"""An older copy of the customer file still undoes a change, if the latest `customer set` put some other value back.

Input: one operator copies customers.csv. A second adds the customer bolt, raises acme's limit for an event, and
lowers it again, each with `customer set`. The first adds a row to the copy, saves it over the folder's file, and reloads.

Right (G7): the reload is refused, and bolt stays. With --control acme's limit is left alone.
"""

from ops_rig import CONTROL, Cluster, judge, read, write


def main():
    with Cluster() as cluster:
        path = cluster.dir + "/customers.csv"
        older = read(path)
        cluster.must("customer", "set", "bolt", "198.19.0.0/24", "host_pps=200k")
        for limit in [] if CONTROL else ["900k", "200k"]:
            cluster.must("customer", "set", "acme", "198.18.0.0/16", "host_pps=" + limit)
        write(path, older + "cirrus,198.20.0.0/24,200k,2G\n")
        done = cluster.cli("reload")
        is_kept = "bolt" in cluster.must("plan", "show")
        return is_kept, f"the reload exits {done.returncode}, and bolt is {'still' if is_kept else 'no longer'} a customer"


judge(main)
