# A collector that had reconnected was never waited for again

**Found by** a model's review of the code, and shown on real processes by an independent, model-run test of matches.

**How it showed.** A far collector carried half of a host's traffic, and was restarted once. Thirty seconds later, a review said that dropping `udp` would hit none of the usual traffic. Admission also lost its back-pressure, and wide rules and first matches no longer waited for that collector's answers.

**Cause.** A replica marks a collector as lost when its connection ends, and nothing cleared that mark.

**Fix.** The collector's next alarm clears it.

**Test.** `a_collector_that_has_reconnected_is_waited_for_again` in `crates/shard/alarm/tests/detection/admission.rs`.
