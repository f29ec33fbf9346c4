"""A rule at an nftables edge must stay while its flood goes on, though the kernel merges that flood's small TCP segments.

Input: a host with a limit of 600 packets a second gets 1,500, in trains of ten segments with 40 bytes of data each. The edge's device
has receive offload, so its counters take a train for one packet. A switch behind the edge samples what passes, as segments again.
Right: the rule stays while the flood goes on.
With --control, the device has no receive offload.
"""

from trains_rig import *

leaked, ended = play_trains(94)
finish(not ended, f"rules that ended: {ended}; {sum(leaked[40:]) / PPS:.1f} s of the flood passed again")
