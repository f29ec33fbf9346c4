# One shared scan made true copies add up

**Found by** an independent, model-run test of recent fixes. No release had it.

**How it showed.** Forty senders in a row passed a router and, 1.3 s later, an unrelated one. An sFlow copy of the first router's IPFIX then began, or moved to another collector. It was not linked, so complete windows were doubled and a host at 0.75 times its limit was blocked.

**Cause.** The fix for [routers in turn](routers-in-turn-taken-for-copies.md) let no order link an export for 60 s after a third router had repeated one of its series at other times. But true copies see such a series too, so it says nothing of whether two exports are copies.

**Fix.** That part is undone. A third router neither bars nor ends a link. A shorter bar would still block for as long as a scan lasts.

**Cost.** Routers whose times cannot be compared, and which see the same senders in the same order under a second apart, are taken for copies again. They send what copies would, and a false block is the worse mistake. The checker's `surges` has not run since.

**Tests.** `a_copy_that_begins_after_a_third_router_has_had_the_same_order_blocks_nothing` in `crates/collect/collector/tests/streams/replays.rs`. Beside it, `known_issue_routers_that_go_through_one_list_within_a_second_add_up` shows the cost.

## What remains

`regressions/exports/true_copies_add_up.py` is right in its cases `scan` and `moved`, and is still expected to fail in `turns`, which is older than this bug. There, 30 senders take turns for 20 s, and random ones follow. The series that came again have marked the two exports as alike, each later match renews that mark, and no order links two that bear it.
