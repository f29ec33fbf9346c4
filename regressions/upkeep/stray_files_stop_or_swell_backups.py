"""Files that lie in the cluster's folder stop every backup, or go into each one.

Input: the folder belongs to a user who is not root. It has a file that only root can read, as `sudo floodwall sync` of 0.8.0 left, and
eight backups are taken into `DIR/backups/`, each compressed with gzip afterwards, as a nightly job does.
Right: every backup is sound, and the last is under twice the first.
With --control there is no such file, and nothing is compressed.
"""

from machines_rig import *

with Machines() as cluster:
    os.mkdir(folder := cluster.dir + "/backups")
    program = shutil.copy(cluster.binary, cluster.root + "/program")
    subprocess.run(["chown", "-R", "nobody", cluster.dir], check=True)
    os.chmod(cluster.root, 0o755)
    CONTROL or os.close(os.open(cluster.dir + "/missing-from-bgp.json", os.O_CREAT, 0o600))
    sizes = []
    for day in range(8):
        done = subprocess.run([program, "backup", cluster.dir, "-o", path := f"{folder}/{day}.tar"], capture_output=True, text=True,
                              user="nobody", env={"TMPDIR": "/tmp"})
        done.returncode and finish(False, "the backup says: " + done.stderr)
        CONTROL or subprocess.run(["gzip", path], check=True)
        sizes.append(os.path.getsize(path + ".gz" * (not CONTROL)))
    finish(sizes[-1] < 2 * sizes[0], "the backups take " + ", ".join(str(it // 1000) for it in sizes) + " kB")
