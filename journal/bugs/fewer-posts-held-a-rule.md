# A live poller that posted less held its rule

**Found by** an independent, model-run test of the fix for [stopped pollers](several-pollers-shared-one-meter.md), which caused it. No release had it.

**How it showed.** One program posted a request for each of two routers with drops, or else one empty list. Its route was still there 99 s after the flood.

**Cause.** Every request of an unnamed series was counted as one poller's turn, so the flood's end looked like a poller's death.

**A fix that was undone.** When all drops ended and nothing showed a death, each earlier second's requests with drops counted as one. The route then went after 63 s, but another [rule ended in mid-flood](poller-died-as-drops-ended.md). So this bug is open. [Pollers](../pollers.md#one-program-that-posts-less) has the options.

**Test.** `regressions/edges/fewer_posts_hold_a_rule.py` is expected to fail.
