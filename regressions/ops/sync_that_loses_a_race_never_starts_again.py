"""A `sync` that another change overtakes is refused after 15 s, where docs/sync.md says that it starts again.

Input: two `floodwall sync --keep-others` for different customers run at the same moment from two folders, which ask
different controllers first. Nothing else changes the plan. Up to eight rounds. With --control they run one after the other.

Right: both exit 0, and both prefixes are in the plan.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from ops_rig import CONTROL, CUSTOMERS, Cluster, copy_folder, judge, read, say, write


def main():
    rows = "".join(f"c{n},10.{n // 256}.{n % 256}.0/24,200k,2G\n" for n in range(2000))
    with Cluster(CUSTOMERS + rows) as cluster:
        ports = [cluster.address(name)[1] for name in cluster.role("controller")]

        def sync(job):
            folder, name, prefix = job
            write(folder + "/owners.csv", f"customer,prefix\n{name},{prefix}\n")
            began = time.time()
            return cluster.cli("sync", folder + "/owners.csv", "--keep-others", dir=folder), time.time() - began

        for turn in range(8):
            jobs = []
            for n in (0, 1):
                folder = copy_folder(cluster.dir, f"{cluster.root}/f{turn}-{n}")
                swap = {ports[0]: ports[n], ports[n]: ports[0]}
                write(folder + "/floodwall.toml", re.sub(
                    r"http_port = (\d+)", lambda it: f"http_port = {swap.get(int(it[1]), it[1])}", read(folder + "/floodwall.toml")))
                jobs.append((folder, f"new{turn}x{n}", f"198.19.{2 * turn + n}.0/24"))
            with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
                results = list(pool.map(sync, jobs))
            plan = cluster.get("/plans/current")["customers"]
            for (_, _, prefix), (done, took) in zip(jobs, results):
                say(turn, prefix, "exits", done.returncode, f"in {took:.1f} s")
                if done.returncode == 1 and prefix not in plan:
                    return False, f"in round {turn} a sync exits 1 after {took:.0f} s, and {prefix} has no owner: {done.stderr.strip()}"
        return True, "all 16 syncs were made"


judge(main)
