# A router that moved to another collector was called silent

**Found by** an independent, model-run test of routers and their export.

**How it showed.** An sFlow router was pointed at another collector, with no pause. For ten minutes every window was partial, and
`status` failed. Taking away one of two destinations did the same.

**Cause.** The old collector cannot know that the router is heard elsewhere, and only sequence gaps were excused by a copy.

**Fix.** A replica says in its acknowledgements that a feed has moved when a proved copy has outlasted it by 2 s, or when a new feed
with its address, format and domain began as it ended. If the stream is silent there too, the collector ends it as it does one that
has changed its port. Windows, health and the roster all follow from that.

Half of a balancer's export that stops is still missed, because its records differed. So are two routers behind one address that
stop while only one new feed appears.

The first version did not ask whether the copy was being counted. One that is 8 s slower is left out for 8 s more, and those windows
were complete and empty. `no_window_is_complete_while_a_slower_copy_has_yet_to_take_over` showed that.

Excusing the silence at the replica was the first idea. It would have needed the same again for `status` and for rules' ends.

**Tests.** `a_router_that_moves_or_drops_a_destination_...` in `crates/collect/collector/tests/streams/moves.rs` fails without the fix, and
two tests beside it guard the other side. `regressions/routers/router_moved.py` shows it on real processes.
