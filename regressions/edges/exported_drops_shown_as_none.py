"""Behind an edge that exports its discards and posts nothing, an attack's record says that nothing was dropped.

Input: the flood of figures_rig, behind a BGP edge with `exports_discarded`. With --control the edge also posts its drops.
Right: `dropped` is null, or near the truth, or marked as incomplete. Nothing unknown is shown as zero.
"""

from figures_rig import *

with Siege(exports=True, posts=CONTROL) as siege:
    totals = siege.play()["totals"]
dropped = totals["dropped"] and totals["dropped"]["packets"]
finish(dropped is None or not totals["complete"] or dropped > 0.9 * siege.dropped,
       f"the record has {dropped} dropped packets of {siege.dropped}, and complete is {totals['complete']}")
