# A rule ended when its poller died just as other drops ended

**Found by** an independent, model-run test of recent fixes.

**How it showed.** One of two unnamed pollers died 3 s before the other's flood ended. Its own rule then ended in mid-flood.

**Cause.** The two were taken for [one program that posts less](fewer-posts-held-a-rule.md), which sends the same.

**Fix.** That reading no longer releases a hold. The cost is that such a program's rules end up to ten minutes late, unless it has a name.

**Test.** `a_poller_that_dies_just_as_the_other_drops_end_holds_rules` and `edges/poller_dies_as_another_flood_ends`.
