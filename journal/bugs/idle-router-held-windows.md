# One idle router kept every window open

**Found by** an independent, model-run test of routers and their export. A standby that sent its templates every 100 s left 70 of 70 windows open.

**Cause.** A window waited for a router's next datagram, however long that usually took.

**Fix.** It waits seven seconds at most beyond the router's lag. A router that has never sent a flow, and is not overdue, is then not missed. For one that has, the window is partial until its next datagram.

**Test.** `a_router_that_sends_only_templates_and_seldom_keeps_no_window_open` in `crates/collect/exporters/tests/routers/oddities.rs`.
