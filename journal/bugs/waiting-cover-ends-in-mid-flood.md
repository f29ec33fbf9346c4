# A cover that waited at a full edge ended in mid-flood

**Found by** an independent, model-run test of the edges.

**How it showed.** Two rules became a cover for which a FlowSpec edge had no room, so the edge kept one member's filter. A minute later the cover ended as quiet, with that member's flood at three times its limit.

**Cause.** The edge reported drops under the member's target, and the controllers look only for the targets of rules.

**Fix.** The enforcer reports each filter under the rule that it stands for, which is its own or the narrowest cover around it. The members' drops are added up, and the cover is uncounted if any member is.

**Test.** `the_drops_of_filters_that_stand_in_for_a_waiting_cover_are_the_covers`, and `regressions/edges/waiting_cover_ends_in_mid_flood.py` with and without `--hidden`.
