# Exports that are copies only in part

## The problem

Two exports were either copies or different, for all their records and all time. Real ones can differ in contents, in timing and in what they lose, and can change from one kind to the other.
Of the first 24 seeded pairs in `crates/collect/collector/tests/streams/unequal.rs`, 0.6.0 failed 17.

## Options

| option | result |
| --- | --- |
| Count the exact union. | Not built. Parcels are sums, so replicas would need every record's hash beside its counts. |
| Compare the two copies' totals for each window. | Not built. Collectors put records on different sides of a second's edge, so only a large difference would show. |
| Look for each left-out parcel's prints in the counted copy. | Chosen. It is exact up to 320 records a second, and a sample beyond that. Copies in two formats are told to print their records without times. |
| Add spare signs to the others. | Not built. Every target at half of its limit would be watched. |
| Add spare signs up by themselves. | Chosen. A replica now counts the signs of both copies. That cost was not measured. |

## What failed

At first every missing print made a window partial by a whole router's share. Four of 375 simulator seeds then had a rule that never ended, because a datagram was lost every few seconds.
A loss that the counted copy's sequence numbers show is now left to its collector, which knows its size.

Two exports that shared two thirds of their records, with no 16 in a row, were still called different for their order, and counted 150%. Order may now decide only if chance explains the matches.
For records with no times, a feed's own repeats measure that chance.

## Copies that share no series

Copies from two addresses were linked only by 16 records in a row. If both lost much from their start, or one left out every fourth record, they counted twice. Two of the first 24 seeds were blocked falsely.
The seeds' loss was then made to begin later, which hid the fault. Each lossy seed now runs both ways.

| option | result |
| --- | --- |
| Send more series. | Not built. With one record in a datagram and 30% lost on each path, one series in 100,000 reaches both. |
| Link by one shared record while either loses datagrams. | Not built. A collector that restarts in a reflection flood would hold all its routers apart, and a copy that leaves records out loses none. |
| Weigh shared records against each export's own repeats. | Chosen. For independent draws from any senders, a record is at least as likely to come twice in one export as once in each. So the exports measure chance themselves. |

Such a link proves nothing. It holds the two apart until their parcels have been compared, and lapses after 40 clues with no match.
It costs about 60 more clues a second for each busy stream, and up to 28 MiB in each replica. Its processor time was not measured.

## What remains

- Exports that share under an eighth of their records add up, and [a later design](shared-records.md) keeps those records from blocks and complete windows.
- Copies from two addresses that share no series, and repeat their own records as often as each other's, have what two routers in one reflection flood have. They may add up, though one such pair with 300 senders was not blocked.

## New seeds

| code | seeds | false blocks | windows that the check calls wrong |
| --- | --- | --- | --- |
| before the fixes for [first turns](bugs/first-turns-of-two-copies.md), [early loss](bugs/loss-between-the-first-turns.md) and [lesser copies](bugs/lesser-copy-completed-a-window.md) | 3,025 | 9 | 5 |
| with them | 2,875 | 0 | 2 |
| with all the changes for [routers in turn](bugs/routers-in-turn-taken-for-copies.md) too | 5,075 | 0 | 4 |

No flood was missed. The last six are seeds 300574, 400322, 402454, 402633, 500484 and 600121, and 200703 is like them. In each, an export with no times and slow turns begins to leave samples out, and the other sends those in the next second.
A sample counts when it is sent, so the window that lacks them seems right, while the check expects the same count in every second. That was worked out from the seeds' settings, and the check has not been changed.
