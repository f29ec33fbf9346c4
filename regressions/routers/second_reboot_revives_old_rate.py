"""A router's second restart must not bring back the sampling rate that it had before its first.

Input: a NetFlow v9 router on a fixed source port, which announces its rate every 10 s. It samples 1 in 4,000, reboots, and
samples 1 in 1,000 for six and a half minutes. Then it reboots again, still at 1 in 1,000. After each boot its template comes at once
and its options after 8 s. From 20 s after the first reboot, a host gets half its limit.
Right: no rule, and 100,000 packets in every complete window.
With --control the second reboot comes one minute after the first.
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster() as cluster:
    sock, before = None, []
    for rate, seconds, samples in ((4000, 20, 0), (1000, 60 if CONTROL else 390, 2), (1000, 22, 2)):
        before = cluster.blocked()
        router, began = rig.Templated(9, uptime_ms=5_000_000 if rate == 4000 else 2000, sock=sock), int(time.time())
        router.sequence = 1000 if rate == 4000 else 0
        for tick, _ in rig.ticks(seconds):
            sets = [router.template()] * (tick % 500 == 0) + ([router.rate(rate)] if tick % 500 == 400 else [])
            flows = [router.flow(f"198.18.9.{tick % 200}", 1)] + [router.flow(HOST, 1, more={7: 1024 + tick + n}) for n in range(samples * (seconds == 22 or tick > 1000))]
            cluster.send(router, router.datagram(*sets, router.data(flows)))
        sock = router.sock
        time.sleep(4)
    counts, blocked = cluster.counts(range(began + 1, began + 20)), cluster.blocked()
if before:
    rig.broken(f"blocked before the second reboot: {before}")
is_exact = all(90_000 <= packets <= 110_000 for status, packets, _ in counts if status == "complete")
rig.finish(is_exact and not blocked, f"100,000 packets a second, half the limit, read as {routers_rig.summary(counts)}; blocked: {blocked}")
