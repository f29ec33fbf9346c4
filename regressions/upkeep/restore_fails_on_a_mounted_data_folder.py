"""A cluster cannot be restored from a backup's file if its data folders are mount points.

Input: each node's `data/NODE` is a mount of its own, as with a disk or a container's volume for each. A rule is added, a minute is
saved, and a backup is taken. The replicas' minutes are lost, and the manual's steps restore that backup.
Right: every node starts, the rule is in force, and the minute is served.
With --control the data folders are plain folders.
"""

from machines_rig import *

ctypes.CDLL(None).unshare(0x20000) and broken("cannot make a mount namespace")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
cluster = Machines()
cluster.ship()
for own in map(cluster.data, cluster.nodes):
    os.makedirs(own)
    CONTROL or subprocess.run(["mount", "--bind", own, own], check=True)
with cluster:
    since, traffic = time.time(), Traffic(cluster, "198.18.0.1")
    cluster.must("rules", "add", "198.18.0.7")
    wanted = cluster.await_saved(since, 1)
    backup = cluster.backup()
    cluster.stop()
    for name in cluster.role("aggregator"):
        os.remove(cluster.data(name) + "/minutes.redb")
    cluster.must("restore", "--from", backup)
    cluster.ship()
    cluster.start()
    if dead := wait_for(cluster.dead, 5):
        finish(False, f"{', '.join(dead)} cannot start: {cluster.log(dead[0]).splitlines()[-1]}")
    cluster.wait_ready()
    rules, saved = list(cluster.rules()), cluster.saved(since)
    finish(rules == ["198.18.0.7/32"] and wanted.items() <= saved.items(), f"the rules are {rules}, and the minutes {clock(saved)}")
