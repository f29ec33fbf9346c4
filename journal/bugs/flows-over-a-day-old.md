# Flows that ended over a day ago blocked a quarter of a limit

**Found by** an independent model-run test of recent fixes.

**How it showed.** Ten seconds of traffic from 25 hours before came in one burst. A complete window held all of it, and the host was blocked.

**Cause.** An end over a day old was replaced by its datagram's time, and stayed evidence.

**Fix.** Such flows [keep their distances](../flows-far-behind.md) too, and their windows are partial.

**Test.** `bursts_of_them_keep_their_rate_and_are_in_no_complete_window` in `crates/collect/exporters/tests/routers/behind.rs`, and `regressions/exports/flows_over_a_day_old_count_now.py`.
