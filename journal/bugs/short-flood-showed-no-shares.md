# A flood that ended as its filter went in left every edge with a share of nothing

**Found by** the project's own soak, on seed 3301.

**How it showed.** An enforcer was dead for 12 s, in which its edge dropped a pulse that was not exported. The rule ended 52 s after the pulse.

**Cause.** A dead edge counts for the most that it has dropped for the rule, once it has reported a whole second with the filter. Nothing asked whether the flood was still there in that second. If it had ended by then, the edge's share was nothing, or a part of a second's worth, and its silence passed for quiet.

The soak's record was not kept, so the link to it is inferred. The seed's plan shows that this flood came through one router, and that an operator kept withdrawing its rule with a suppression of 12 s. The last rule can thus have begun in the flood's last moment. What put the rule's end off from about 287 s to 340 s is not known.

**Fix.** An edge has shown its share only if the flood was over its limit two seconds after that edge got the filter, or if the edges' shares together reach the limit. After a widening only the first counts, since the shares may be the earlier flood's. Otherwise the edge is in doubt, like one that died before it reported.

**Cost.** After a flood that stops within about two seconds of its block, any enforcer's outage restarts the count, and one that stays dead holds the rule for ten minutes. The ledger lists up to 64 such edges beside each such rule.

**Test.** `an_edge_shows_no_share_of_a_flood_that_ended_as_its_filter_went_in` in crates/control/rules/tests/lifecycle/shares.rs, which failed before the fix, and `regressions/history/dead_edge_ends_a_short_floods_rule.py`. The two tests after it were written with the fix.

**Wrong guesses.** A report is not spread over an outage: a new process reports only seconds that it has run through, and the others stay silent. The seed restarts the enforcer on its own disk, so a lost disk played no part.
