"""A customer file that gives the prefixes' lengths in a column of their own is read as single addresses, so floods on the others pass.

Input: `customer,prefix,mask,host_pps` with `bolt,198.19.0.0,255.255.0.0,100k`. `sync` refuses the same table as a list.

Right: the reload is refused with its line, or bolt's row is the /16. With --control the prefix has its length.
"""

from ops_rig import CONTROL, Cluster, NotJudged, judge, say, write

FILE = f"customer,prefix,mask,host_pps\nacme,198.18.0.0/16,,100k\nbolt,198.19.0.0{'/16' * CONTROL},255.255.0.0,100k\n"


def main():
    with Cluster() as cluster:
        write(cluster.dir + "/customers.csv", FILE)
        done = cluster.cli("reload")
        say(done.stdout, done.stderr)
        if done.returncode and "error: customers.csv: line" not in done.stderr.replace(cluster.dir + "/", ""):
            raise NotJudged(f"the reload failed for another reason: {done.stderr.strip()}")
        if done.returncode:
            return True, "the reload is refused"
        rows = [row["prefix"] for row in cluster.get("/customers")["rows"]]
        return "198.19.0.0/16" in rows, f"the reload succeeds, and the rows are {rows}"


judge(main)
