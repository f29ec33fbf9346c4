# A rate-limited flood did not escalate

**Found by:** An independent, model-run test of the edges.

**How it showed:** 20 Gbit/s, of which 8 passed and 12 were dropped, stayed a filter under `blackhole_bps = 15G`.

**Cause:** Its size was the larger of the two figures.

**Fix:** An edge that drops under a rate limit passes that rate, so the lower bound is the drops plus that rate at each dropping edge, and never more than was seen beside them.

**Test:** `a_rate_limited_flood_is_as_large_as_what_passes_and_what_is_dropped` in `crates/control/rules/tests/lifecycle/account.rs`, and `regressions/edges/rate_limited_flood_never_escalates.py`.

The plain sum was rejected: routers that sample before they filter would show 12 Gbit/s as 16.
