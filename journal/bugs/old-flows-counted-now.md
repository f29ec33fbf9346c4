# Flows that ended over ten minutes ago counted in the present

**Found by** an independent model-run test of routers' exports.

**How it showed.** A router sent only flows that had ended an hour before. A host that had had a quarter of its limit was blocked.

**Cause.** Such an end was believed only among younger flows. Otherwise the flow got its datagram's time, and stayed evidence.

**Fix.** An end is believed for up to a day, since the gap from a flow's end to its header is export lag. A router whose flow clock is hours behind its headers sends the same bytes, and now starts no block.

**Test.** `flows_that_all_ended_an_hour_ago_keep_their_times` in `crates/collect/exporters/tests/routers/lag.rs`, and `regressions/exports/old_flows_count_now_and_block.py`.
