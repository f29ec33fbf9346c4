# A live poller that posted less held its rule

**Found by** an independent, model-run test of the fix for [stopped pollers](several-pollers-shared-one-meter.md), which caused it. No release had it.

**How it showed.** One program posted a request for each of two routers with drops, or else one empty list. Its route was still there 99 s after the flood.

**Cause.** Every request of an unnamed series was counted as one poller's turn, so the flood's end looked like a poller's death.

**A fix that was undone.** When all drops ended and nothing showed a death, each earlier second's requests with drops counted as one. The route then went after 63 s, but another [rule ended in mid-flood](poller-died-as-drops-ended.md). [Pollers](../pollers.md#one-program-that-posts-less) has the options.

**Why no fix exists.** Two pollers at one address send the very same requests if one dies in mid-flood just as the other's drops end. That rule is owed a hold, and this one an end. The rule is held, which is the safe side, and a name avoids it. 0.6.0 ended both.

**Tests.** `a_poller_that_dies_just_as_the_other_drops_end_holds_rules` holds the ten minutes, and `a_named_program_that_posts_less_after_a_flood_holds_no_rule` the name.
