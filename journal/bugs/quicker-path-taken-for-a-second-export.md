# A path that got quicker was taken for a second export

**Found by** an independent, model-run test of the fix that tells two exports in one socket apart, which caused it.

**How it showed.** When an IPFIX router's path became 60 ms quicker, a window was partial, and the overtaken records were no evidence.

**Cause.** Old and new datagrams came in turn, as those of two counters do, and whole-second headers do not show which were sent first.

**Fix.** The lower counter is believed if it has no more numbers left, before it meets the higher one's, than the stream uses in 100 ms. If it is a copy after all, only that much counts twice before it reuses a number and is told apart. This does not hold in a stream's first five seconds, when its pace is unknown.

**Tests.** `datagrams_that_are_overtaken_when_a_path_gets_quicker_are_no_second_router` in `crates/collect/exporters/tests/routers/senders.rs` failed before. The script is `routers/quicker_path_makes_windows_partial`.

The test of two routers in one socket had been left with no check of their first five seconds. It has one again, which passed with no change to the code: after 0.5 s no record has too high a rate, and one with too low a rate is in a partial window.
