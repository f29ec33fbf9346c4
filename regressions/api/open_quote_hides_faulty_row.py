"""A quote that is left open still removes a customer in silence, if that customer's name has a comma in it.

Input: a file whose first note opens a quote, and whose next row is `Bolt, Inc,198.19.0.0/16,`. It is reloaded.

Right: the reload is refused, or the row is read.
With --control the note has no quote.
"""

from ops_rig import CONTROL, Cluster, judge, write


def main():
    with Cluster() as cluster:
        note = "rack 4" if CONTROL else '"rack 4'
        write(cluster.dir + "/customers.csv", f"customer,prefix,Notes\nacme,198.18.0.0/16,{note}\nBolt, Inc,198.19.0.0/16,\n")
        done = cluster.cli("reload")
        code, answer = cluster.api("/lookup/198.19.0.1")
        return bool(done.returncode) or "Bolt" in str(answer), f"the reload exits {done.returncode}, and a lookup of Bolt's address is {code}"


judge(main)
