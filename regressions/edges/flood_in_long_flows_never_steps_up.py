"""Ten flows flood a host at 1.5 times its row's `blackhole_pps`. They expire in turn, each after an active timeout of 10 s.

Right: the host is blackholed within a minute. In the control the timeout is 5 s.
"""

from sized_rig import CONTROL, expect_blackhole, flow

TIMEOUT = 5 if CONTROL else 10


def flood(tick, ms):
    is_due = tick >= 50 * TIMEOUT and tick % (5 * TIMEOUT) == 0
    return [flow(2000 + tick % (50 * TIMEOUT), ms - 1000 * TIMEOUT, ms, 15 * TIMEOUT)] * is_due


expect_blackhole(60, flood)
