# Declared routers, and the copies that no record shows

## The problem

Replicas [infer](dual-export.md) which exports are copies from their records. Five kinds of copy, a move off a slow path and a
denser sampling rate still got 0.75 times a limit blocked, each with a test that was expected to fail. An operator who knew
the answer had no way to give it. But a setting cannot be the fix, since the default has to be safe. So each case was first
asked whether its bytes can tell.

## Where a declaration lives

| option | outcome |
| --- | --- |
| Replicas read the plan, and make every stream of one export a rival of every stream of the others | Rivals are chosen pair by pair. With cards of 10 and 3 in two copies, detection would keep one card of 10 and see 10 of 13. A router of 16 cards has 512 such pairs to review at every tick. Not built. |
| Pair streams by their domain | NetFlow v5 and IPFIX number domains differently, which is the very case that needs it. Not built. |
| One export owns each window | It would also suit sFlow beside a flow cache. But replicas would keep different owners after a restart, and detection has no windows. Not built. |
| The collector gives all streams of an export one name, which says whose copy or part it is (kept) | An export is then one feed, so the guard, the handover and detection's choice work unchanged. Deltas keep their format, and a spooled one keeps the declaration that it was counted under. |

The price is that two domains of one declared export always add up. Two ports with one domain are still copies, and take a second
name. A card that restarts on a new port therefore begins as a copy, and rejoins its export after 3 s, inside its partial warm-up.

A collector that has missed the plan names its feed the old way, and that pair falls back on inference from another address.

Declared copies are still compared, without their times so that formats match. If they differ, windows are partial. Comparing totals
was the first idea, but the two halves behind a balancer have the same total.

No inference could be deleted, since undeclared copies must still count once. Declared exports skip the links and the hold on newcomers.

## What the bytes can tell

**Another address and another format.** Series of 16 records matched, but uptimes were never compared with Unix times. A v5 or v9 header
converts one to the other, to the millisecond or the second. Dropping the check of times altogether would be simpler, but would join any two
routers that see the same list of reflectors in turn.

**A copy that is minutes late.** A lag of over 60 s was taken for another clock, and the two then "differed" because they were compared at the
wrong time. Now a miss counts only at the right lag. The same sFlow agent, or the same boot time, is one machine at any lag, and stays in doubt if that
cannot be compared. IPFIX has neither, so it is compared across five minutes. Past that it adds up, and health says that the clocks are too far apart.
Doubting those for good was considered. It would never add up two IPFIX routers behind one address if one has no NTP, which is far more common.

The cost is that two sFlow agents with the same agent address and source, at different collectors, now add up only if their uptimes are within five
minutes or they are declared parts. Their windows are partial, and health names the setting.

**Three copies from one socket.** Only two counters were followed, so a third kept evicting one. Now 16 are. The first version counted every
return to a known counter as a turn, and heavy reordering then passed for twins, since each late datagram continues an old counter. A counter must now come back twice.

**A move off a slow path.** A new feed was already held against older ones that are up to 5 s behind. The hold ended by the clock, even if
the older feed had stopped just where the new one began. Now it stays if the new feed's first sequence number follows the older one's last, which is how one
collector follows a move too. Going by header times alone would also cover fresh numbers, but it would hide a flood whenever a router stops as another starts.

## What they cannot

The interface asks for the block where a fault's whole export equals that of a flood which is owed one. Two steady routers at 0.75 times each, for over a
second, are owed it. `crates/collect/collector/tests/streams/pairs.rs` builds both sides of each pair, checks that the collectors get the same bytes at the
same times, that the flood is blocked while they do, and that the declared router is not.

| one router at 0.75 times | two routers at 1.5 times |
| --- | --- |
| Its path takes 8 s, and it gains a copy on a quick one. | The first one's clock is 8 s behind, and a second begins. |
| It moves off a path of 2 s, to another address with fresh numbers. | The first one's clock is 2 s behind. A second begins, and the first stops 2 s later. |
| It sends one to four even senders from two addresses. | Each carries half of those senders' packets. |
| It sends sFlow, and IPFIX with no times from another address. | Each carries half of the same senders, in the same order. |

Four senders in a random order would in principle show a copy. But nothing says whether an order is random, and a test already holds that such routers add up.

## A denser sampling rate

An even flow at 1 in 250 and four times as much at 1 in 1,000 give the same records, for every destination of the router, as when a route moves
onto it. Announced rates are believed, so both are blocked. `a_denser_rate_equals_a_flood_until_it_is_announced_or_configured` builds both.

A rate whose options stop altogether held for good. The router may have turned sampling off, or only lengthened its period, and the false block comes
in the first second either way. Letting the rate lapse after 3.5 of its own periods would blind the collector to a router whose period went from 10 s to
30 minutes, or whose options are lost under overload. So it lapses after 105 minutes, which is 3.5 times the slowest default, and health names `sampling_rate` from
the first minute. A rate that was never repeated, or not since the collector started, still holds.

## What was not measured

The processor cost. By reading, a clue gains about 15 bytes, and a feed with under ten senders one more lookup in each tick.

## Random orders, and copies that are far behind

Two formats with no comparable times were never linked, since two routers may see one list of reflectors in turn. But a list comes round again, and a
random order does not. So a shared series now links them, and one that has come twice in the same feed undoes the link. Two routers that really carry halves of one list, and sample the same
entries, are therefore added up only after its first round.

A replica remembered 220,000 clues, which by calculation is under 6 s of 400 busy routers. One series in 4 and one in 256 now go to memories of their own, which last 11 s and 12 minutes
at that size, at no further lookup and 28 MiB at most. One memory for one series in 16 was tried first, and blocked a copy from another address that was 315 s late. The wrong guess was that 16 is too sparse. In fact a new IPFIX stream's first second is
released in one tick, which had two clues. Its first clues now have 32 series.

## Memory by time

Those memories were counted in clues, so their reach fell as routers were added, and no alert said so. They also kept 25 series a second of a busy router, which is more than a copy needs. At 0.75 times a limit
it takes a third of a second to lift its target over, so one series in that time is enough.

| option | outcome |
| --- | --- |
| Larger memories | The reach still depends on the number of routers. Not built. |
| Count no new export that is far behind until it can be compared | It would hide floods for as long as a new router's clock is wrong. Not built. |
| Keep each feed's least series of every 160 ms for five minutes, and of every 8 s for an hour (kept) | The least of a period is also among the least of the copy's tick, so the copy reports it. The longest wait is two periods, where a choice by the hash's remainder has no bound. |

Five minutes is the lag across which feeds are compared at all. By calculation a busy feed takes about 150 KB at each replica, which is 60 MB for 400 and 300 MB for 2,000, in place of 28 MiB.
Each series costs two more lookups. Neither was measured.

No memory serves every delay, so five minutes is a stated limit, with an alert. A copy that is so late has headers so far behind its original's. Flow exports are compared by the time of day, and sFlow agents with one address by their uptimes.
A router whose clock is just wrong gets the alert too, until it is set or declared.
