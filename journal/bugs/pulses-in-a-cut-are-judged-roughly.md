# What a collector saw in a cut is judged by its routers' peaks

**Found by** an independent, model-run test of the fixes to leadership and to the ends of rules.

**How it showed.** A collector's cut of 3 s held a /24's rule for 91 s, because it carried another customer's row inside it. And 3 of 8 rules ended 38 s after a pulse that reached a cut-off collector's routers one after another. Before the fix for pulses in a cut, the first was right and all 8 ended early.

**Cause.** By reading: that fix goes by the peaks that a collector attributes to its routers. They count all that is sent to the range, and most messages name only the routers whose peaks have risen.

**Still open.** No fix was tried, for lack of time. The earlier fix stays, since an early end is worse than a late one.

**Test.** `inner_traffic_restarts_subnets_count.py` and `spread_pulse_in_a_cut.py` in `regressions/history/` are expected to be wrong.
