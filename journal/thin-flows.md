# Flows of a few packets

## The problem

Behind softflowd, even traffic at 0.85 times a limit was blocked. A recording showed its fullest second at 1.3 times the true rate once each flow was spread.
A record's start and end are the times of two of its packets, and spreading moves both inwards. If flows are cut at the same moments, their middles coincide. With three or four packets each, the middle has 1.5 times its share, and with `n` packets about `n / (n - 2)`.

## Caution (undone)

Counting a packet at each end is exact for random arrivals. But counts are promised to be spread evenly, and flows that end together would become a burst. Caution can only remove a block, so that was measured, in a model of the detector.
These are the fullest spans as multiples of the true rate, with a mean of 2 to 26 packets in each of 3,000 flows. Nine tenths of a limit bear 1.11.

| caution for flows of 2 to 20 packets | the recording | cuts 1.1 to 2 s apart | 3 to 60 s apart |
| --- | --- | --- | --- |
| none | 1.30 | 1.31 | 1.53 |
| a quarter of the length, from a second | 1.00 | 1.14 | 1.09 |
| a third, from a second | 0.98 | 1.12 | 1.07 |
| **a quarter, from half a second** | **0.99** | **1.09** | **1.07** |
| a quarter, from 200 ms | 0.98 | 1.08 | 1.07 |

An independent, model-run test then showed two faults on real processes. The longer span that caution needs may end in the router's next cut: in flows of 10 s and eight packets, 1.15 to 1.3 times a limit was blocked 10 to 20 s late, or missed.
And the caution had been fitted to random arrivals. Senders that take turns, with two packets in each cut, heap up to twice the true rate, and five of six such hosts at 0.85 or 0.89 times were blocked. No amount of caution is right for both.

## Three readings (chosen)

Caution takes packets out of a span. But the fault is only that they are misplaced, so the rule moves them and keeps them all.
A crossing, and the test of chance, must hold in each of three readings of the flows with 2 to 20 packets over 200 ms or more. Each alone is wrong for some innocent traffic, as worked out here.

| reading | is right for | is too high by up to |
| --- | --- | --- |
| spread evenly | a router that stamps flows with the times of its cuts | twice, for paced flows of two packets |
| ends at their own times, the rest spread | random arrivals | twice, one gap after a cut of paced flows |
| ends at their own times, the rest paced | senders that take turns | 1.5 times, for random flows of exactly three packets |

The first is the reading that 0.6.0 had, so nothing is blocked that it would not have blocked. Records are summed by their packets, so the detector can make the other two.
When the past is added up by the second, each second keeps the ratio of the lower reading to the first. Otherwise one router's old heap would add to another's traffic.

Two more rules were worked out and not built. Widening a flow by half a gap on each side leaves 1.22 times for random flows of four packets, and thins a flood of 1.15 times in flows of eight to 1.006.
Counting the two end packets only in a span that holds the whole flow is always safe, but where flows are cut in turn it is caution again, of a whole timeout for flows of two.

## Cost

These are the seconds from onset to the block, at a worth of 400, over flows of 2, 3 and 8 packets, paced and random. The figures in brackets are for the even spread alone, whose heap also inflates a flood.

| flows are cut | 1.1 times | 1.2 times | twice |
| --- | --- | --- | --- |
| together, every 2 s | 4.0 (2.0) | 2.0 (2.0) | 2.0 (2.0) |
| together, every 10 s | 10.0 (10.0) | 10.0 (10.0) | 10.0 (10.0) |
| in turn, every 10 s | 11.8 to 13.1 (9.6 to 11.7) | 10.5 to 11.0 (8.9 to 10.8) | 6.6 to 7.0 (5.8 to 7.0) |
| in turn, every 60 s | 61 to 70 (52 to 63) | 57 to 63 (48 to 59) | 35 to 39 (29 to 38) |

The first row's 4.0 s is also what paced flows of 40 packets take with the even spread, since two seconds at 1.1 times do not beat chance.
A subnet still waits for hosts that only their heaps put on course for a rule. A carpet of hosts at 0.85 times was blocked up to 2.2 s after its first records, against 1.3 s in flows of 30 packets.
A target with thin flows whose even spread is over its limit is summed twice more, and a collector looks up a run whenever a record's packets differ from the last one's. Neither cost was measured.
Windows still spread such flows evenly, and so swing around the true rate.

## What remains

The three readings do not cover all innocent traffic. An independent, model-run test sent each flow's packets in trains, about two to a cut of 5 s. The inner packets then lie at the flow's ends, and every reading moves them towards the middle.

- Pairs from senders in turn are blocked at 0.85 times a limit. Caution had prevented that.
- Trains of 11 make flows of 22 packets, which are not thin. They are blocked at 0.75 and 0.85 times, as they were with caution. So it is false that only flows of up to 20 packets heap up enough.

The readings stay, since caution blocked single paced packets at the same rate, and also missed floods. This is no step back from 0.6.0, which blocks all eight hosts of that script.

### A fourth reading (not kept)

A reading with half of a thin flow's packets at each end was tried. The innocent hosts were at 0.75 and 0.85 times a limit, with two or three trains in cuts of 5 or 20 s, in turn and at random.

| blocked | three readings | four |
| --- | --- | --- |
| innocent hosts with trains of 2 or 5, of 32 | 19 | 4 |
| innocent hosts with trains of 11, of 16 | 16 | 16 |
| a second at 1.5 times, of which 0.5 to 0.85 are even thin flows, of 9 | 9 | 0 |
| floods in thin flows that rise to 1.2 to 1.9 times and fall, of 12 | 7 | 0 |

The third row's bursts are owed a block, and the reading takes their background away.

### Trains equal a flood

Let senders join at an even rate for ten seconds, each with a flow of ten seconds and ten packets, and 17,000 packets in all. If each paces its packets, the host gets 1,530 a second for two seconds, and a limit of 1,000 is owed a block.
If each sends five packets as it begins and five as it ends, the host gets an even 850 a second. The records are the same, and so they are for any larger flows.
The interface defines traffic with long flows spread, so the block stays. `a_flood_that_rises_and_falls_is_blocked` holds that side. The argument has not had an independent reader.
