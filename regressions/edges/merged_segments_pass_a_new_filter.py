"""A flood of 2.5 times a limit must be stopped within 3 s at an nftables edge, though the kernel merges its TCP segments.

Input: a host with a limit of 600 packets a second gets 1,500, in trains of ten segments with 40 bytes of data each. The edge's device
has receive offload, so a match on their length misses them. A switch behind the edge samples what passes, as segments again.
Right: less than the limit passes in every second from the flood's fourth on.
With --control, the device has no receive offload.
"""

from trains_rig import *

leaked, _ = play_trains(26)
finish(max(leaked[ONSET + 3:]) < 600, f"{sum(leaked) / PPS:.1f} s of the flood passed")
