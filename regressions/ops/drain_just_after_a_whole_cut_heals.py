"""As `drain_just_after_a_cut_heals`, but the collector is cut off from every node, as when its machine's link is down.

Right: the drain is refused, or the flood is blocked. With --control the drain is first tried 10 s after the heal.
"""

from healed_drain_rig import play
from ops_rig import CONTROL

play(wait=10 * CONTROL, from_every_node=True)
