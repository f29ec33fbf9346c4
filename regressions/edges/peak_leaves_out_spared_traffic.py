"""Behind an edge that posts its drops and does not export them, the peak leaves out what the fingerprint spares, with no mark.

Input: the flood of figures_rig, which comes to 260 kpps with the service. With --control the edge also exports its drops.
Right: the peak is "the most that was sent at the target in one second", or has an upper end that holds it, or is marked as incomplete.
"""

from figures_rig import *

with Siege(exports=CONTROL, posts=True) as siege:
    totals = siege.play()["totals"]
most = (totals["peak_at_most"] or totals["peak"])["packets"]
finish(most > 240_000 or not totals["complete"], f"the peak is at most {most} pps of 260000, and complete is {totals['complete']}")
