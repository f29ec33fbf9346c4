"""A backup fails every night, and `status` lists no problem.

Input: the disk to which backups go has no room for one. Later it has.
Right: `status` says why the backup failed, whichever controller answers, until one has succeeded.
With --control the disk has room from the start.
"""

from machines_rig import *

ctypes.CDLL(None).unshare(0x20000) and broken("cannot make a mount namespace")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Machines() as cluster:
    os.mkdir(disk := cluster.root + "/backups")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + ("1g" if CONTROL else "64k"), "tmpfs", disk], check=True)
    told = lambda: [name for name in cluster.role("controller") if "No space left" in str(cluster.ask(name, "/api/v1/problems")[1])]
    code, before = cluster.run("backup", "-o", disk + "/backup.tar")[0], told()
    subprocess.run(["umount", disk], check=True)
    cluster.backup()
    is_mended = wait_for(lambda: not told(), 20)
    finish(is_mended and len(before) == 3 * bool(code) and bool(code) != CONTROL, f"{len(before)} controllers said why it failed, and {len(told())} still do")
