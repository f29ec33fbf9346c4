# A second export on a quicker path was added to the first

**Found by** an independent, model-run test of the routers' fixes.

**How it showed.** A router's export took 2 s to arrive. A second was added from another address, with no delay. Traffic at 0.7 times a
limit read double for 2 s, and was blocked.

**Cause.** A new feed was vetted for half a second, but the first record that the two share comes one lag later.

**Two inputs that cannot be told apart** until then: this, and a new router whose clock is 2 s ahead of an older one's.

**Fix.** A new feed is held against each older one whose headers are up to 5 s behind its own, until that one has caught up. Its
counts wait. Detection takes the greater of the new feed and the sum of those older ones, so either side can still prove a flood.
Making them ordinary rivals would have let one new router hide all of its smaller neighbours.

**What remains.** A lag of over 5 s is taken for another router's clock. Routers' clocks may be wrong by any amount, and a longer
hold would break the deadline for ordinary floods. [A declaration](../declared-routers.md) avoids it.

**Cost.** A flood that is over its limit only with a new router's share waits for that router's lead, and half a second more.

**Tests.** `a_second_export_on_a_quicker_path_counts_once` in `crates/collect/collector/tests/streams/newcomers.rs` failed before, and two
tests beside it guard the other side. `regressions/routers/quicker_second_copy_blocks.py` shows it on real processes.
