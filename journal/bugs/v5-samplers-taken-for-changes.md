# A NetFlow v5 router with several sampling rates hid floods for good

**Found by** two independent, model-run tests of [the fix for a v5 rate change](v5-rate-change-and-cached-flows.md), which caused it.

**How it showed.** With three rates, or two in scans 5 s apart, a lasting flood was never blocked, though no rate had changed.

**Cause.** One former rate was remembered, for 3 s. So every datagram was a change, and its flows were evidence at another sampler's rate.

**Fix.** Sixteen former rates are remembered. For 150 s after any of them has returned, the router is taken to have several samplers, and its headers are believed.

**What remains.** A real change in that time is believed too, as every change was in 0.4.0, so flows that were already in the cache count at the new rate.

**Tests.** `a_v5_router_with_several_rates_has_its_flows_believed` in `crates/collect/exporters/tests/routers/rates.rs` failed before.
`routers/v5_samplers_hide_a_flood` and `routers/v5_two_samplers_hide_a_flood` show it on real processes.
