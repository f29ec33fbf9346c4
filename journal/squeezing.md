# One bound on how far traffic is squeezed

## The problem

A span may hold at most 1.11 seconds' traffic, or 0.9 times a limit is blocked. [The first design](router-clocks.md)
had grown a defence for each way of breaking that: slewing, shedding, a margin after steps, and a backlog's pace. Each
spent the whole allowance, so any two added up. Four tests had been left at 1.25, and one of them was loosened after it
failed. From outside, a delay that ended got about 20 of 24 targets at 0.89 times blocked.

A test of random mixes showed how wide it was. The seeds in this table were not used while fixing anything.

| 200 records a second | runs | failed at 1838fcc | at 6fa14fc |
| --- | --- | --- | --- |
| one to three faults: a span over 1.11 | 5,256 | 1,452, up to 3.97 | 17, up to 2.11 |
| the same, with a step back near another fault | 744 | 237, up to 3.74 | 39, up to 2.00 |
| a burst at 1.25 times is missed or late | 2,400 | 6 | 0 |
| a flood at twice the limit is missed | 2,400 | 7 | 0 |
| no fault: a step or a stall is imagined | 2,400 | 76 | 1 |

## Records that have times

| option | result |
| --- | --- |
| Tighten each allowance | Not built. Slewing by a twelfth gave 1.17 by itself on a 1 s timer, since two bursts' corrections fall in one span. |
| Raise the detector's threshold to 1.12 | Not built. A lasting flood at 1.1 times would never be blocked. |
| Trim each destination to its usual rate when in doubt | Not built for flows. It needs every destination's recent slices on the fast path, and a flow record cannot be trimmed by count. |
| **Make the offset a function of the stamp, not of the arrival** | Kept. It replaced slewing, shedding and the reading of steps ahead. The four tests passed at 1.11. |

The mistake had been to ask which offset holds *now*. A flow cache exports in no order, so that gives one moment two
places. The chart fixes a stamp's place once, and only its continuation can bend or be cut. A step ahead and the end of a
delay then need not be told apart: the cut is empty in one case and full in the other.

What went wrong on the way:

- A delay that drained at 30 times left slivers of 2 ms between its cuts, and each caught a whole record: 1.18. A cut
  that follows another is now 20 ms longer.
- Cutting a step ahead where it was noticed lost 300 ms of a lagging router's flows. The cut now waits for the stamps to skip.
- Flows were still judged believable against the new estimate, while the chart was 3 s later. They fell back on their
  arrival: 2.00.
- A twelfth left no room for samples that come every 50 ms: 1.12. It is a sixteenth.
- Tolerating a fall as long as a burst's pause slewed a real step of 1 s on a 970 ms timer, and the black-box checker
  found a partial window ten seconds later. That tolerance stops at 250 ms.

## Samples that have none

A backlog's samples were taken at some time since the silence began, and nothing says when. Spreading them all evenly is
safe for every steady destination, but only once the backlog has ended, and waiting for that delays real floods. Any
earlier placing is a guess from the agent's total rate, which is wrong for one destination whenever the others vary.

So counting and evidence were separated. The guess decides where a sample is counted. It is evidence only within the pace
of its own destination, as one of 256 groups. The rest travels as trusted traffic does, so no message changed. The
majority vote and the dealing out to missed turns went.

- Measured on arrival, a stall vanished if a delay ended during it: 1.65. Stalls are now found in the agent's own
  time, and then go through the chart like any flow.
- A datagram that overtook its backlog made the silence look like loss: up to 2.94. Loss is now decided after the
  first 20 ms, and taken back when the missing datagrams come.
- A rate that was a few percent off ended a long drain early, and each later burst became a stall of its own: 1.25.
  A silence that follows a proved backlog now continues it.

## Deciding a hidden step

The mixes with no fault found steps in 88 of 1,800 runs. Three changes to the statistics moved that between 3 and 75,
and each traded it against missed steps. Printing the trials showed the cause: they were decided on the first datagram of
a burst, when the front is a whole period behind. After that the threshold was a plain trade:

| standard deviations | imagined steps in 1,800 runs | the test of steps between bursts |
| --- | --- | --- |
| 1 | 10 | passes |
| **1.5** | 4 | passes |
| 2 | 0 | fails at 1.15 |

## Doubt without proof

The test at first skipped a step back near another fault, after such mixes had failed. That was far wider than the proof
below, and was taken out again, as was a longer hold that it had allowed to 1 s timers. That hold was a real fault: a fine
clock that is read once a second passed for a whole-second one.

Most of those mixes failed because the step was never proved. It need not be. Flows that recede behind those sent before
them, further than their cache's habit, show that stamps may be used twice, and no delay does that. The filled time then
takes no more evidence.

| option, on seeds 0 to 4,199 and 0 to 1,199 | spans over 1.11 | bursts missed | evidence or windows lost with no fault |
| --- | --- | --- | --- |
| only proved steps | 35 | not run | not run |
| also doubt every trial that ends unproved | 17 | 14 | 26 |
| **doubt only flows that recede** | 16 | 1 | 2 |

On new seeds, with nothing skipped, 26 of 6,000 mixes then had a span over 1.11, against 56 before and 1,689 at 1838fcc.
It was not free. Of 2,400 runs each, 5 missed a burst, 1 was late for a flood and 5 imagined a step, where the earlier
seeds had 0, 0 and 1. Of eight missed bursts that were looked at, six were imagined steps.

One version read the doubted stamp by the old clock after a step ahead of an hour, and would have taken no evidence for
that hour. The usual seeds passed. Two of 2,400 others showed it.

The black-box checker then blocked 0.89 times a limit with no fault at all, on an sFlow timer of 250 ms. The likely cause
is a correction of a few milliseconds that moved a fifth turn across the edge of a slice, which a test now reproduces.
Such a turn is no evidence.

## What no collector can tell

**Pulses.** Take pulses of 0.85 times a limit, 1.01 s apart, and the same pulses 0.99 s apart. The first must never be
blocked and the second must be. If the router's clock is set ahead by 20 ms between two pulses of the second, and its
path becomes 20 ms slower, its datagrams are those of the first. So the promise is for traffic that is steady on that scale.

**A backlog.** An agent with one destination at 0.8 times stalls for 3 s and catches up at twice its rate. Another has
no traffic for 3 s, and then 1.6 times the limit for 3 s. Sequence numbers, sample pools, uptimes and arrivals are all
equal. One of the two promises must give way, and the silence is taken for a stall. Above 2.2 times the usual rate for
1.4 s the choice goes the other way, since twice the limit for two seconds must be blocked.

**A burst among a backlog.** If the other destinations dip while an agent drains at a fixed rate, a steady one's share
rises. It rises alike if they are steady and it bursts. It is held to its usual pace for a second's worth of its traffic.

**A step back with a delay.** Traffic is steady at 0.85 times, and a whole-second clock goes back 500 ms within one of its
seconds. Those stamps carry twice the traffic. Another router really has twice the traffic for that half second, which
is a span of 1.27 times, and its datagrams are delayed by 500 ms from then on. Both send the same stamps and headers at
the same moments, until the delay ends, and that may be after the 3 s that a block has. With no sign of a delay, the
first is assumed. With one, the second is.

## Still open

These are not proved impossible. `MIXES=N..N+1` runs one.

| case | seeds |
| --- | --- |
| A step back is within the noise of unordered flows, at 200 records a second. | 301106, 303328, 304513, 305260 |
| A larger step back during a delay, with flows of a second. Not diagnosed. | 301530, 303403 |
| An sFlow stall or a released queue, with datagrams that overtake one another. A silence is then hard to tell from a gap. | 300893, 301198, 301286 |
| A burst that comes with a delay is missed. | 300362, 300725, 300866 |
| A flood that begins just before a step back and a delay is late. | 300303 |
| A step is imagined among bursts of unordered flows. | 300221, 300462 |
