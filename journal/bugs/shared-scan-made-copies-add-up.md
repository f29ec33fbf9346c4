# One shared scan made true copies add up

**Found by** an independent, model-run test of recent fixes. No release had it.

**How it showed.** Forty senders in a row passed a router and, 1.3 s later, an unrelated one. An sFlow copy of the first router's IPFIX then began, or moved to another collector. It was not linked, so complete windows were doubled and a host at 0.75 times its limit was blocked.

**Cause.** The fix for [routers in turn](routers-in-turn-taken-for-copies.md) let no order link an export for 60 s after a third router had repeated one of its series at other times. But true copies see such a series too, so it says nothing of whether two exports are copies.

**Fix.** That part is undone. A third router neither bars nor ends a link. A shorter bar would still block for as long as a scan lasts.

**Cost.** Routers whose times cannot be compared, and which see the same senders in the same order under a second apart, are taken for copies again. They send what copies would, and a false block is the worse mistake. The checker's `surges` has not run since.

**Tests.** `a_copy_that_begins_after_a_third_router_has_had_the_same_order_blocks_nothing` in `crates/collect/collector/tests/streams/replays.rs`.

## Senders that cease to take turns

This part is open. In the case `turns` of `regressions/exports/true_copies_add_up.py`, 30 senders take turns for 20 s, and random ones follow. The series that came again have marked the two exports as alike, and no order links two that bear that mark. Two fixes were tried and undone.

- **A fresh series links them.** That mended `turns`, but also linked routers that go round one table of senders, as the checker's do. Clues are a sample, so every round has series that seem fresh. Two such routers had partial windows. `routers_that_go_round_one_table_of_senders_go_on_adding_up` now guards that side.
- **The same, but not while series that come again outweigh the fresh ones.** That passed both tests in simulated time. But the bar takes a second or more to lift, and `turns` was blocked falsely in 4 of 4 runs. On three cores, the checker's `surges --seed 60101` still had such links.

`known_issue_copies_whose_senders_have_ceased_to_take_turns_count_once` shows it.

## What remains

An sFlow agent that follows another router through one list of senders, 300 ms later, sends the very bytes of a copy that is 300 ms late. `a_router_that_follows_another_through_one_list_sends_what_a_copy_does_and_adds_up_only_if_declared` compares them. They count once, since the other side would block a copy at 0.75 times its limit.
