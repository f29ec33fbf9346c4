# A live poller that posted less held its rule

**Found by** an independent, model-run test of the fix for [stopped pollers](several-pollers-shared-one-meter.md), which caused it. No release had it.

**How it showed.** One program posted a request for each of two routers with drops, or else one empty list. Its route was still there 99 s after the flood.

**Cause.** Every request of an unnamed series was counted as one poller's turn, so the flood's end looked like a poller's death.

**Fix.** When all drops end and nothing shows a death, each earlier second's requests with drops count as one. The route then went after 63 s. [Pollers](../pollers.md#one-program-that-posts-less) has the options and what remains.

**Test.** `a_program_that_posts_for_each_router_with_drops_is_not_missed_when_they_end` and `the_end_of_the_others_drops_does_not_excuse_a_poller_that_has_stopped` in `pollers::tests`, and `regressions/edges/fewer_posts_hold_a_rule.py`.
