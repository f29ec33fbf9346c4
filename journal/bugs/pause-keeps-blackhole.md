# During a pause a blackhole never stepped down

**Found by:** An independent, model-run test of the edges.

**How it showed:** The customer was still blackholed 70 s after the flood had fallen to a fifth of the size.

**Cause:** A pause refused every change of step.

**Fix:** Steps down have a command of their own, which no pause holds. The old command keeps its meaning, since logs on disk hold it.

**Test:** `a_pause_holds_a_step_up_and_no_step_down` in `crates/control/rules/tests/lifecycle/account.rs`, and `regressions/edges/pause_keeps_a_customer_blackholed.py`.
