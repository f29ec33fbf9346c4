# The load script's checker misjudged long runs

**Found by** an independent model-run test of 30 minutes, in [the final check](../final-check-0.7.0.md#long-runs).

**How it showed.** `regressions/soak/check.py` gave 97,888 false breaches, and did not judge the final form of the early attack records.

**Cause.** It knew only the last flood of each target, though the run had flooded 25 targets twice. And `load.py` recorded only the first page of a listing of attacks, which has the latest 1,000.

**Fix.** `load.py` follows `next` to a listing's end, and asks for each final record by the second. The checker judges each moment by the latest flood that the target has had. Faults held three rules for over 700 s, into their targets' next floods. Such a rule may keep the very matches that it had, and any other must suit the new flood. Its record is judged by both floods.

The checker also asks more now. The last listings must have every attack that was listed before, no listed record may be a 404 at the end, and the totals of a record of over 1,200 s are judged.

One check asked for more than [the manual](../../docs/incidents.md#a-report-over-a-period) promises. An alert for a built-in limit is one attack with the rule that replaces it within a second, so its incident need not count it.

**Cost.** The product is unchanged. A record from before the fix still lacks its early attacks.

**Tests.** On that record, the checker gives the 43 real breaches, and otherwise only those of the missing pages. `spoil.py` has three more ways to spoil a record. Thirteen further faults were planted in a run of 12 minutes, on early records and on targets that were flooded twice, and each was caught.
