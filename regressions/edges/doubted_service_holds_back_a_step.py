"""A UDP flood is at twice its row's `blackhole_pps`. Its host also gets as much TCP, in records that end before they start.

Right: the host is blackholed within 30 s. In the control the TCP's records are sound.
"""

from sized_rig import CONTROL, expect_blackhole, flow


def flood(tick, ms):
    return [*(flow(1024 + 4 * tick + n, ms, ms, 1) for n in range(4)), flow(1024 + tick, ms + 5000 * (not CONTROL), ms, 4, protocol=6)]


expect_blackhole(30, flood)
