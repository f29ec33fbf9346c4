# A flood on one host got its neighbour blocked behind pmacct's sFlow

**Found by** an independent, model-run test of real probes and routers.

**Cause.** That agent sends once a second on a quiet link, and five times as often in a flood. One span then held a second's batch and most of the next second.

**Fix.** After a batch of 50 samples or more, shorter turns in the same span are no evidence once the span covers over 1.25 s. The flood itself can be up to a second later for it.

**Test.** `a_timer_that_quickens_in_a_flood_does_not_get_its_neighbour_blocked` in `crates/collect/exporters/tests/routers/agents.rs`.

**Left.** The windows still count each sample at its datagram's time, as specified, so the one at the change holds too much.
