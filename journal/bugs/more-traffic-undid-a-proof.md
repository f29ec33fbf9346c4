# More traffic undid a block

Found by an independent, model-run test of detection. One sample a second from a router at 1 in 16,384 hid six floods of six. So did a first part at 1.1 times the limit, eight seconds ahead of the rest.

**Causes.** Only the pool of all samples was tested against chance, and one heavy sample cuts a pool's worth by more than half. And a crossing was discarded if the folded past had one within a second,
even one that never beat chance. Reading the code showed a third: only the newest 80 crossing spans were tested, so later chance crossings hid a slow router's burst.

**Fix.** Sums keep the octave of their sampling rate, and the samples up to each octave are tested too. Any part of innocent traffic is innocent, so each such test is as sound as the first.
An old crossing now stands in the way only if it was a flood by itself, and never when the new traffic crosses alone. The busiest older spans are tested beside the newest.

**Considered and not built.** The ratio Σ ln(1 + θw) − θμ is exact for any mix of weights, and never falls. But the innocent load depends on the worth, and one heavy sample would then lower it for all the light ones.

**Tests.** The first three in `routers.rs` failed before. `coarse_router_hides_flood` and `burst_in_two_parts_missed` are right on real processes.
