# Flows that ended over ten minutes ago counted in the present

**Found by** an independent model-run test of routers' exports.

**How it showed.** A router sent only flows that had ended an hour before. A host that had had a quarter of its limit was blocked.

**Cause.** Such an end was believed only among younger flows. Otherwise the flow got its datagram's time, and stayed evidence.

**Fix.** Such flows [keep their distances](../flows-far-behind.md), and their windows are partial. The first fix believed their ends, which [hid floods](flow-clock-behind-hid-floods.md).

**Test.** `bursts_of_them_keep_their_rate_and_are_in_no_complete_window` in `crates/collect/exporters/tests/routers/behind.rs`, and `regressions/exports/old_flows_count_now_and_block.py`.
