"""A restore from a newer backup leaves out that backup's newer minutes, if an older backup was restored before it.

Input: one backup is taken after two saved minutes, and another after three. All three machines lose their disks. The operator
restores the first backup by the manual's steps, then finds the second and restores that.
Right: the three minutes that the second backup holds are served.
With --control the second backup is restored at once.
"""

from machines_rig import *

with Machines() as cluster:
    since, traffic = time.time(), Traffic(cluster, "198.18.0.1")
    cluster.await_saved(since, 2)
    older = cluster.backup("older.tar")
    wanted = cluster.await_saved(since, 3)
    newer = cluster.backup("newer.tar")
    traffic.is_over = True
    cluster.lose(*HOSTS)
    for backup in [newer] if CONTROL else [older, newer]:
        cluster.restore(backup)
    cluster.finish_restore()
    lost = lambda: set(wanted.items()) - set(cluster.saved(since).items())
    wait_for(lambda: not lost(), 30, every=2)
    print(*(line for line in cluster.log("aggregator-0-0").splitlines() if "backup" in line), *cluster.problems(), sep="\n")
    print(*(cluster.api(f"/minutes/{at}") for at, _ in lost()), sep="\n")
    finish(not lost(), f"of the {len(wanted)} saved minutes in the restored backup, these are not served: {clock(dict(lost()))}")
