# A collector forgot a rate that had just been announced again

**Found by** an independent, model-run test of the fixes. 0.6.0 does not have it, since it compares no rates.

**How it showed.** A router paused for 8 s, and returned announcing its usual rate. Just then it began to send another monitor, with another rate, to a second collector. The first forgot its rate, and a flood at three times the limit passed.

**Cause.** A collector [forgets its rates](rate-replaced-in-a-cut.md) if another was given different ones during a silence. It did so even when the announcement that it might have missed had since come. Had the other's roster arrived a moment sooner, the rate would have been forgotten and learned again.

**Fix.** A silence no longer counts once every rate of the domain has been announced since. If only some have, all are forgotten as before. A router that returns without its options still has its rates forgotten, as after a cut.

**Cost.** Each datagram takes one more comparison of times, and the end of a silence copies the list of its router's rates. Neither was measured.

**Tests.** `a_rate_is_kept_if_it_has_been_announced_since_the_silence_in_which_another_collector_heard_another` fails without the fix. It also holds that an announcement from before the silence saves no rate. On real processes there is `exports/second_destination_voids_a_rate`.
