# A router that had left a dead collector was awaited there

**Found by** an independent model-run test of routers' exports.

**How it showed.** After that collector returned, no window was complete for ten minutes.

**Cause.** A move ended only the streams that this run had heard.

**Fix.** It also ends those of the roster. Replicas remember a move for up to a day while the old collector is away.

**Test.** `a_router_that_moved_while_its_collector_was_down_is_not_awaited` in `crates/collect/collector/tests/streams/returns.rs`.
