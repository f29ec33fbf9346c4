"""An edit that takes nothing back is refused as "an older copy", for a row that was removed by an earlier, accepted reload.

Input: one operator, one folder. `customer set` adds a trial customer, and another raises acme's limit. The trial's row is
deleted from the file and reloaded. Later acme's limit is raised again in the file, and reloaded. Then, as the error says,
the operator pulls, makes the edit again and reloads.

Right: the first of those reloads is taken, since the file is the one in force with one new value.
With --control the trial's row is not deleted.
"""

from ops_rig import CONTROL, Cluster, judge, read, say, write


def main():
    with Cluster() as cluster:
        path = cluster.dir + "/customers.csv"
        cluster.must("customer", "set", "trial", "198.19.0.0/24")
        cluster.must("customer", "set", "acme", "198.18.0.0/16", "host_pps=300k")
        if not CONTROL:
            write(path, "".join(line for line in read(path).splitlines(True) if "trial" not in line))
            cluster.must("reload")
        codes = []
        while len(codes) < 3 and 0 not in codes:
            cluster.must("plan", "pull")
            write(path, read(path).replace("300k", "900k"))
            done = cluster.cli("reload")
            say(done.stderr.strip())
            codes.append(done.returncode)
        return codes == [0], f"pull, edit, reload: the reloads exit {codes}"


judge(main)
