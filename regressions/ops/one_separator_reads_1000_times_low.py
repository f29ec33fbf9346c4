"""A limit of `1500,000` is read as 1,500, and innocent traffic is blocked.

Input: a comma file with the quoted limit "1500,000" for host_pps, as somebody types one and a half million with one separator
(`1500.000` in a semicolon file is read the same way). A host gets 100,000 packets a second.

Right (docs/configuration.md): it is read as meant or refused as ambiguous. The comma is no decimal mark in such a file, and
"200,000" there is 200000. With --control the limit is "1,500,000".
"""

import load_rig
from ops_rig import CONTROL, Cluster, judge, until, write

LIMIT = "1,500,000" if CONTROL else "1500,000"


def main():
    with Cluster() as cluster:
        write(cluster.dir + "/customers.csv", f'customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,"{LIMIT}",20G\n')
        if cluster.cli("reload").returncode:
            return True, "the file is refused"
        load_rig.Traffic(cluster, "10.0.0.1").play("usual", [load_rig.record("198.18.2.7")])
        filters = until(cluster.filters, 8)
        limit = cluster.get("/lookup/198.18.2.7")["limits"]["host_pps"]
        return not filters, f"the limit is {limit}, and at 100 kpps the filters are {list(filters)}"


judge(main)
