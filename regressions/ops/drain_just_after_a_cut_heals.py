"""A collector is drained just as its cut from the aggregators heals, although the other gets none of a router's IPv6 records.

Input: only collector-0 gets an undeclared router's IPv6. It is cut off from the aggregators while they restart, and for 13 s more.
Its drain is tried from the heal on. If that is accepted, it is stopped, and an IPv6 flood at three times the limit follows.
Right: the drain is refused, or the flood is blocked. With --control the drain is first tried 10 s after the heal.
"""

from healed_drain_rig import play
from ops_rig import CONTROL

play(wait=10 * CONTROL)
