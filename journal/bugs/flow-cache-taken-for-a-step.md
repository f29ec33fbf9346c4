# An ordinary flow cache passed for a clock step

**Found by** an independent, model-run test of routers and their export. A flood at twice the limit for 96 s, behind timeouts of 30 and 10 s, was never blocked, and complete windows were off by over 100%.

**Cause.** A flow that meets the active timeout ends now, and those around it ended an idle timeout ago. The latest end (the front) leapt, the others fell behind it, and that was read as stamps used twice. The ceiling then refused each long record whole, and the fence added the same step again for every datagram. The test model had no cache.

**Fix.** A step moves the oldest ends with the latest, and a cache moves only the latest. Once a stream shows that, only its headers can begin a disturbance (`clock/order.rs`). Fine headers that keep their time overrule the front in any stream. In a real disturbance, a flow that far outlasts the longest possible step is evidence except for its first part.

The new model found three more false blocks, which are fixed too:

- A coarse offset slews by 150 ms in 30 s, which laid the start of one long record over the end of the last. A time is now placed by the offset that held then.
- A cache with a timeout of 1 s that is scanned every second sends flows of 2.01 s. They were cut to 1 s. The cut now begins at 3 s for that timeout.
- A flow that a step ahead had lengthened was cut to the bare timeout.

**Tests.** `crates/collect/exporters/tests/routers/caches.rs`, on caches with five pairs of timeouts, three orders of export, closing flows, traffic that swells, jitter and doubled datagrams. All five failed before the fix (66 of 150 seeds in one).

**What failed.** Asking only whether old flows had aged missed steps behind a one-second timer, where every burst spans a second. Measuring the front's gain for each datagram took an ordinary burst for a cache, and let 0.75 times be blocked. Both are now judged over a whole burst.

**Limit.** Whole-second headers can hide a step back of under a second until their next tick, or for good on a one-second timer. Behind a cache it shortens a flow, and a flow of 0.35 s with a second's packets is the same bytes as a flood. The router is believed.

In 2,000 new seeds of caches that step, four were blocked at 0.75 times in that way, all with flows of one second. One of 2,000 steady caches was blocked at 0.899 times in its first five seconds. One of each is in `rare.rs`, with the older mixes that still fail.

The first version of the fix caused a false block, which the checker's `bursty-steps` showed. A real burst's datagrams arrive milliseconds apart, where the model's came together, so each passed for a burst of its own and the router for a cache. A burst now ends only at a quarter of the usual pause. The test is `a_timers_burst_that_takes_some_milliseconds_to_arrive_is_no_cache_and_its_steps_are_no_flood`.
