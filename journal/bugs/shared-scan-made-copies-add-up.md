# One shared scan made true copies add up

**Found by** an independent, model-run test of recent fixes. No release had it.

**How it showed.** Forty senders in a row passed a router and, 1.3 s later, an unrelated one. An sFlow copy of the first router's IPFIX then began, or moved to another collector. It was not linked, so complete windows were doubled and a host at 0.75 times its limit was blocked.

**Cause.** The fix for [routers in turn](routers-in-turn-taken-for-copies.md) let no order link an export for 60 s after a third router had repeated one of its series at other times. But true copies see such a series too, so it says nothing of whether two exports are copies.

**Fix.** That part is undone. A third router neither bars nor ends a link. A shorter bar would still block for as long as a scan lasts.

**Cost.** Routers whose times cannot be compared, and which see the same senders in the same order under a second apart, are taken for copies again. They send what copies would, and a false block is the worse mistake. The checker's `surges` has not run since.

**Tests.** `a_copy_that_begins_after_a_third_router_has_had_the_same_order_blocks_nothing` in `crates/collect/collector/tests/streams/replays.rs`.

## Senders that cease to take turns

In the case `turns` of `regressions/exports/true_copies_add_up.py`, 30 senders take turns for 20 s, and random ones follow. The series that came again had marked the two exports as alike, no order linked two that bore that mark, and every match renewed it. Two fixes were tried and undone.

- **A fresh series links them.** That mended `turns`, but also linked routers that go round one table of senders, as the checker's do. Clues are a sample, so every round has series that seem fresh. Two such routers had partial windows.
- **The same, but not while series that come again outweigh the fresh ones.** That passed both tests in simulated time. But the bar takes a second or more to lift, and `turns` was blocked falsely in 4 of 4 runs. On three cores, the checker's `surges --seed 60101` still had such links.

The third asks how sure it is that a series is fresh (`dual/rounds.rs`). Clues are the least series of a tick, so an earlier round would nearly always have reported one that is less than those which come again. Six of those in a row show that a feed has left its list. That took 120 ms in `turns`, where a block needs about 550 ms. Greater series count a sixteenth as much, since most of them seem fresh when the traffic falls.

Reading the code gave two more ways in which both earlier fixes could link the checker's routers, and each is closed. A replica remembers four holders of a series, so with more routers on one table a feed's own round is forgotten. Such a series is not taken for fresh. The mark also stood for pairs whose first match came too late for copies, and loss erases the other evidence of that. Those pairs keep their bar.

The test of the opposite order found a second false block. Copies that were known, and whose senders then came to take turns, were unlinked by the series that came again, and blocked within 3 s in 6 of 6 cases. A repeat cannot tell copies from routers, so it now ends only a link that rested on those very series. A replica that has not seen the grounds of a committed fact keeps it. A match with any round of a list also gave a wrong lag, and with it two complete windows at half when two routers left their list. Such matches no longer set the lag.

A first version of that kept eight routers on one table linked, since a feed's own repeat went unseen among so many holders. Any series that is not surely fresh now voids the links that rest on it. Twelve set-ups of 2 to 12 routers on one table then had the same complete windows as before the change.

An independent check then got known copies blocked of which one lacks a record in ten. They share no series, so only single records uphold their link, and with 17 senders every record is a repeat. The link lapsed for lack of evidence. It now stays while most records are repeats that both have, unless the pair is known to share series. Such windows are complete only where the two have had 16 records in one order, since two routers with those senders look the same.

The tests are those on turns, tables and filters in `replays.rs`.

## What remains

An sFlow agent that follows another router through one list of senders, 300 ms later, sends the very bytes of a copy that is 300 ms late. `a_router_that_follows_another_through_one_list_sends_what_a_copy_does_and_adds_up_only_if_declared` compares them. They count once, since the other side would block a copy at 0.75 times its limit.

Copies whose senders have taken turns from the start add up for as long as they do. They send the bytes of two routers that carry those senders, whose flood is owed a block. `a_copy_with_another_address_and_format_and_no_times_equals_a_second_router_with_the_same_senders` compares them.

Keeping a filtered copy linked has a price, which an independent check found. Copies that were filtered, or whose replicas restarted, may become two routers with the same 17 or 40 senders. They then still count once, in partial windows, and 1.8 times the limit was not blocked in 41 s. Without that change it was blocked in 2 s. That holds even where three records in eight are at one router only, which could tell the two apart, since `keep_moot` forgets that evidence whenever most records are common. The change stays, since a filtering replicator is likelier than copies that turn into routers. No fix has been tried.
