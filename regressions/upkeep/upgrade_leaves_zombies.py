"""The hook scripts that are running at an upgrade stay as zombies for as long as the controller runs.

Input: a FastNetMon script that takes 12 s, five rules, and an upgrade while their bans are running.
Right: once they have ended, no node has a child that has not been waited for.
With --control there is no upgrade.
"""

import glob

from machines_rig import *

HOOK = '[[hook]]\nname = "ban"\nformat = "fastnetmon"\ncommand = ["/bin/sh", "-c", "sleep 12", "ban"]\n'


def children():
    return [child for it in cluster.processes.values() for path in glob.glob(f"/proc/{it.pid}/task/*/children")
            for child in subprocess.run(["cat", path], capture_output=True).stdout.split()]


with Machines(config=lambda text: text + HOOK) as cluster:
    cluster.install()
    for number in range(5):
        cluster.must("rules", "add", f"198.18.{number}.7")
    need(children, 20, "a running script")
    CONTROL or cluster.must("upgrade")
    finish(wait_for(lambda: not children(), 60), f"the nodes have {len(children())} children")
