# pmacct's sFlow had no complete window at an even 1,600 samples a second

**Found by** an independent, model-run test of [the fix for uneven turns](sflow-turns-at-uneven-times.md), which caused it.

**Cause.** pmacct then sends after 0.8 s and again after 0.2 s, every second. Turns that differ by 0.3 s always made their windows partial.

**Fix.** Two turns that make up a second, and repeat the second before, move nothing between windows. They are not marked.

**What remains.** Three or more uneven turns in each second are still marked. So is a dip of a quarter that comes back, since samples that were held over send the same bytes. `routers/varying_sflow_windows_are_partial` showed that, until a later fix.

**Tests.** `windows_are_complete_when_every_second_has_the_same_two_uneven_turns` in `crates/collect/exporters/tests/routers/piles.rs` failed before. `routers/steady_sfprobe_is_never_complete` shows it with real pmacct.
