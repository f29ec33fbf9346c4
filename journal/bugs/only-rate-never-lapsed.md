# A router's only rate or timeout never lapsed

**Found by** an independent, model-run test of the connectors.

**How it showed.** A router's options went on without their rate, and 400 packets a second read as 400,000 and were blocked. With a
withdrawn timeout of 1 s, a flow of 20 s at a quarter of a limit was squeezed and blocked.

**Cause.** Lapses were looked for only when another rate, or another timeout, was announced.

**Fix.** `crates/collect/flow/src/omissions.rs` remembers the record that last stated each rate and timeout. One lapses when records for the
same scope and sampler, with that template or with something else that it stated, have left it out three times and for three of its periods.

Counting any options record would have been simpler. But routers send their statistics or interfaces far more often than their
samplers, and the only rate would lapse in between.

**What remains.** A router that stops sending those options altogether, or drops a rate while its collector is down, looks like one
that repeats it seldom. Its last rate holds.

**Tests.** `the_only_rate_or_timeout_lapses_...` in `crates/collect/flow/tests/decode/announcements.rs` failed before, and the next test guards
the other side. `regressions/routers/last_rate_never_lapses.py` and `last_timeout_never_lapses.py` show it on real processes.
