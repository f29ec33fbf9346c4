# Flow times an hour behind the headers hid every flood

**Found by** an independent model-run test of recent fixes.

**How it showed.** A prompt router's host got three times its limit for 15 s, and nothing was blocked. 0.6.0 blocks it.

**Cause.** The [fix for old flows](old-flows-counted-now.md) believed every end for up to a day, so all of this router's flows fell into windows that were gone.

**Fix.** Such flows [keep their distances](../flows-far-behind.md), and the promptest ends at its arrival.

**Test.** `a_prompt_routers_flows_are_evidence_at_once_and_at_their_true_times` in `crates/collect/exporters/tests/routers/behind.rs`, and `regressions/exports/flow_times_behind_hide_every_flood.py`.
