# A window gave a precision of 0 while its traffic was a second off

**Found by** an independent model-run test of routers' exports.

**How it showed.** An IPFIX router sent once a second, at 0.9 s past. Its health gave 999 ms, and its windows 0.

**Cause.** A window's precision held only its records' slack.

**Fix.** It also holds the doubt of their clock. Headers that are rounded up still go unnoticed: a clock that is a second ahead, with a second of lag, sends the same bytes.

**Test.** `a_window_states_how_far_a_whole_second_header_may_have_moved_its_flows` in `crates/collect/exporters/tests/routers/lag.rs`.
