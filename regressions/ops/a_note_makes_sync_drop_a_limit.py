"""A mere note on a customer's row makes `sync` drop the limit of a prefix that changes hands, and usual traffic is blocked.

Input: acme's resolver has host_pps = 2M, inside bolt's /16, whose row has no setting but a note. Bolt's `*` row says 200k.
The list gives the resolver to bolt. It goes on getting 600k packets a second. With --control the note is empty.

Right (docs/sync.md): the new owner has no settings for that address, so the row keeps its limit, and nothing is blocked.
"""

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, judge, say, until, write

FILE = f"customer,prefix,host_pps,Notes\nbolt,*,200k,\nbolt,198.18.0.0/16,,{'' if CONTROL else 'contract 17'}\nacme,198.18.1.53/32,2M,resolver\nacme,198.19.0.0/24,,\n"


def main():
    with Cluster(FILE) as cluster:
        Traffic(cluster, "198.18.9.1").play("usual", [record("198.18.1.53")] * 6)
        write(cluster.root + "/owners.csv", "customer,prefix\nbolt,198.18.0.0/16\nbolt,198.18.1.53/32\nacme,198.19.0.0/24\n")
        say(cluster.must("sync", cluster.root + "/owners.csv"), cluster.get("/plans/current")["customers"])
        filters = until(cluster.filters, 12)
        return not filters, f"after the sync the edge filters {list(filters)}"


judge(main)
