"""A backup takes the attack records of one follower, and so lacks all that this follower missed of an attack that still goes on.

Input: a flood runs at 500 kpps. The follower that backups prefer is paused for 35 s, in which the flood reaches 1.5 Mpps for 8 s.
It is continued, and 40 s later every node is healthy and a backup is taken. All disks are lost, and the backup is restored.
Right: the attack's record has the peak that the cluster showed before the backup began, and its volume up to the last few seconds.
With --control no controller is paused.
"""

from machines_rig import *

with Machines() as cluster:
    traffic, flood = Traffic(cluster, "198.19.0.1"), lambda samples: traffic.play("flood", [record("198.18.0.7")] * samples)
    time.sleep(8)
    flood(5)
    rule = need(cluster.rules, 10, "a rule")["198.18.0.7/32"]
    follower = cluster.processes[next(it for it in cluster.role("controller") if it != cluster.api("/status")["leader"])]
    time.sleep(5)
    CONTROL or follower.send_signal(signal.SIGSTOP)
    for samples, seconds in ((5, 3), (15, 8), (5, 24)):
        flood(samples)
        time.sleep(seconds)
    follower.send_signal(signal.SIGCONT)
    time.sleep(40)
    cluster.problems() and broken(f"the cluster is not healthy: {cluster.problems()}")
    before = cluster.api(f"/attacks/{rule['id']}")["totals"]
    backup = cluster.backup()
    traffic.is_over = True
    cluster.lose(*HOSTS)
    cluster.restore(backup)
    time.sleep(10)
    after = cluster.api(f"/attacks/{rule['id']}")["totals"]
    (peak, volume), (kept_peak, kept_volume) = [(it["peak"]["packets"], it["volume"]["packets"]) for it in (before, after)]
    finish(kept_peak >= peak and kept_volume >= volume - 10 * 500_000,
           f"before the backup the record had a peak of {peak // 1000} kpps and {volume / 1e6:.0f} M packets; "
           f"restored, it has {kept_peak // 1000} kpps and {kept_volume / 1e6:.0f} M")
