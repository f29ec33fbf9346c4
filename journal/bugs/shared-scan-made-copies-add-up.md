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

That had a price, which another check found. Copies that were filtered, or whose replicas restarted, may become two routers with the same 17 or 40 senders. They then still counted once, and 1.8 times the limit was not blocked in 41 s.

What tells the two apart is order, since a filter keeps the order of what it passes. Each such feed now sends a byte for each record (`dual/trails.rs`). The link stays while a passage of 24 records of one is in the other, in order, and among about as many records as that has in the same time. It ends when eight passages in a row are missing both ways, each weighed by the chance that loss would have spared it. Runs of three or four records were considered and not built: a filter that takes every second record leaves none, and at a high rate all of them repeat. Records that only one router has were rejected too, since the same few senders need have none.

The flood is now blocked 2.9 s after the copies part if one lacked a record in ten, 4.5 s after if it lacked every second one, and 4.8 s after if all replicas restarted at that moment. Copies that were never filtered take 1.9 s. A pair whose order differed while single records still proved it copies is not judged by order.

The tests are those on turns, tables and filters in `replays.rs`.

## What remains

An sFlow agent that follows another router through one list of senders, 300 ms later, sends the very bytes of a copy that is 300 ms late. `a_router_that_follows_another_through_one_list_sends_what_a_copy_does_and_adds_up_only_if_declared` compares them. They count once, since the other side would block a copy at 0.75 times its limit.

Copies whose senders have taken turns from the start add up for as long as they do. They send the bytes of two routers that carry those senders, whose flood is owed a block. `a_copy_with_another_address_and_format_and_no_times_equals_a_second_router_with_the_same_senders` compares them.

## Former copies that are unequal or lossy

It was first only reasoned that order cannot tell a small or lossy second router from a filtered copy. `former_copies` in `replays.rs` shows it, with 17 senders and a first router at 0.99 times the limit. It also showed a worse case. Copies that had never been filtered shared series, and such a link was kept for 1,200 clues while either lost datagrams, whatever their order said. The trial of order allows for loss itself, so a link that has failed it now lapses as any other does.

| after they part | blocked after, before | now |
| --- | --- | --- |
| Both carry as much, and the first loses 3% of its datagrams. | 33 s | 6.9 s |
| The same with 10%. | not in 51 s | 14 s |
| Both lose 10%. | 34 s | 15 s |
| Either loses 20%. | not in 51 s | not in 51 s |
| The second has always had a fifth of the records. | 9.0 s | not affected |
| It has always had a sixth, an eighth or a twelfth. | not in 51 s | not affected |

With 40 senders, a twelfth is told apart in 24 s. The cases that remain count once or less than twice, in partial windows, and each kind has a `known_issue_former_copies` test.

A passage that may lack some records was considered for loss. At 20%, half of all true passages would lack up to 10 of 24 records, and among 17 senders chance probably matches as many. It was not built. Nor can a longer passage help a small router, since its records are in the other's by chance once that has about as many times more as there are senders.
