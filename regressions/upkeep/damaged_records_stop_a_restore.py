"""A restore over damaged controllers never finishes, because it keeps the damaged attack records and waits to read them.

Input: a backup is taken. Then the first 64 KiB of every controller's two databases are overwritten, as by a failing storage array.
The operator restores the backup by the manual's steps.
Right: every node comes up, as step 4 says, and the new backup of step 7 can be taken.
With --control the controllers' databases are deleted, and not damaged.
"""

from machines_rig import *

with Machines() as cluster:
    cluster.must("rules", "add", "198.18.0.7")
    backup = cluster.backup()
    cluster.stop(*cluster.role("controller"), how=signal.SIGKILL)
    for path in (f"{cluster.data(name)}/{file}.redb" for name in cluster.role("controller") for file in ("raft", "attacks")):
        with open(path, "r+b") as file:
            os.remove(path) if CONTROL else file.write(os.urandom(65536))
    cluster.must("restore", "--from", backup)
    cluster.stop()
    cluster.ship()
    cluster.start()
    waiting = lambda: [name for name in cluster.nodes if cluster.ask(name, "/healthz")[0] != 200]
    wait_for(lambda: not waiting(), 75)
    print(*cluster.problems(), *(cluster.log(name).splitlines()[-1] for name in waiting()), sep="\n")
    code, said = cluster.run("backup", "-o", cluster.root + "/new.tar")
    finish(not waiting() and not code, f"not ready: {', '.join(waiting()) or 'none'}; a new backup {'fails' if code else 'succeeds'}")
