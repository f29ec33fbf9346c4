# A `Retry-After` date was ignored

**Found by** an independent, model-run test of the connectors.

**How it showed.** A receiver that asked for 30 s by date got five calls in ten seconds.

**Cause.** Only seconds were parsed.

**Fix.** A date is parsed too, and counted from the answer's `Date` if it has one, so that the receiver's clock does not matter.

**Test.** `a_wait_is_given_in_seconds_or_as_a_date_on_the_receivers_clock` in crates/control/hooks, which was written with the fix, and `regressions/edges/retry_after_date_is_ignored.py`, which was wrong before it.
