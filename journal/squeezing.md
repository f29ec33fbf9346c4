# One bound on how far traffic is squeezed

The chart, the trials and the backlog that are described here were later replaced by [a fence](fence.md).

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
- A datagram that overtook its backlog made the silence look like loss: up to 2.94. See the next section.
- A rate that was a few percent off ended a long drain early, and each later burst became a stall of its own: 1.25.
  A silence that follows a proved backlog now continues it.

## Samples out of order

Every sFlow mix that still failed on seeds 300,000 to 312,000 had jitter, and so datagrams that overtook one another. One that
came early ended a silence that never was, and made a real one look like loss.

| option | result |
| --- | --- |
| Allow for it where silences are found | What there was: a tolerance, a count of losses that was taken back, and a rule for stragglers. 14 of 4,009 failed. |
| Hold every datagram for a fixed time | Not built. It adds that time to every block. |
| **Hold a datagram only while numbers before it are missing** | 1 of 4,009. It comes before the clock, so steps are read in order too. A loss delays the samples behind it by up to 50 ms. |

A fixed 50 ms left 28 of 1,007 failing on a path that shuffles by 200 ms. Waiting 250 ms once a straggler has been seen left 2.

That did not end it. Of 10,006 other mixes 16 failed, and none for its order:

| cause | change |
| --- | --- |
| A step ahead is a silence that is never made up. It was learned as a lower rate, so the next backlog seemed paid too soon. | Only the part that was made up is learned. |
| A step back during a stall hid some of it. | The pause in arrivals is owed if it was longer. By itself it begins a stall only if the backlog comes at once, or a burst behind a queue would be missed. |
| The usual pause was taken from arrivals, jitter included. | It is taken from the stamps. |
| A short stall's window was found by the estimate, and its samples placed by the chart, on the other side of the edge. | Both use the chart. |
| A flood's pace was averaged from the first silence. A backlog that came at once passed for one, and a flood late in a slow drain was missed. | It is averaged from when that pace began. |

Losing datagrams as well showed another: any silence with a third of its datagrams missing was no stall at all. Loss now only
shortens a silence.

| the sFlow mixes among new seeds, from 500,000 | runs | failed at 8dacc1d | at d0df998 |
| --- | --- | --- | --- |
| a span over 1.11 | 10,005 | 31 | 5, up to 1.33 |
| the same, with each datagram up to 15 ms later | 2,029 | 14 | 2 |
| up to 200 ms later | 2,029 | 369 | 5 |
| with 2% lost | 2,029 | 12 | 2 |
| with 20% lost | 2,029 | 81 | 8 |
| a burst at 1.25 times is missed or late | 6,054 | 0 | 0 |
| a flood at twice the limit is missed | 6,054 | 2 | 1 |
| no fault: anything is imagined | 6,054 | 0 | 0 |

The last change in the list was made after a first run on these seeds, which gave 6 and 3 in place of 5 and 1. Rows two to
five add to the path in `mixes.rs`, and are not in the tests. With the rule for an uptime that stands still, which came later,
seeds from 600,000 gave 2 of 6,013 spans over 1.11 (up to 1.20), no burst missed of 6,013, and 1 flood of 3,995.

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

## A net behind the estimates

Of 61 IPFIX spans over 1.11 in 18,000 mixes, 51 were under 1.28, mostly steps of 90 to 150 ms within the noise of unordered
flows. No estimate can find those in time. But 0.9 times a limit and 1.25 times are a factor of 1.39 apart, and the detector had used
none of that.

| option | verdict |
| --- | --- |
| Allow a span no more evidence than arrivals justify | On paper. A draining delay justifies anything, and half the failures were near one. It also goes by the router's total, which says little of one destination. |
| Thin a span's surplus by up to a sixth | On paper. The surplus shows only at the span's end, so the last records would bear it all, and a short pulse with them. |
| Block only above 1.15 | It adds 75 ms to every flood at twice the limit. |
| The same, if the span's first half is already busy | On paper. It also delays floods that come in records of a second. |
| **Ask for 1.28 times the spans before, up to 1.15, or three seconds over the limit** | Kept. It needs no clock, is for each target, and leaves one under 0.78 times alone. |

Put before the real detector, the same mixes then had 28 IPFIX blocks, and tracing those found plain faults. A long flow whose start could
not be read by the former clock was put at one moment. Old stamps were read by a chart that lagged, and passed for new ones. A step
just after another was always acquitted. Flows that ended after their header, because a silence hid the step, were overlooked.

Steps were imagined for three reasons. Two empty messages share a number, so their changing places looked like a header that ran back.
A burst in a delay looked like a step although no flow had receded. And the front is a single flow, so flows' mean age must now rise too:

| rise asked of the mean age | imagined steps in 3,000 runs | spans over 1.11 in 9,000 |
| --- | --- | --- |
| none | 8 | 26 |
| 30 ms, 50 ms | 4, 1 | 26, 26 |
| **70 ms** | 0 | 26 |
| 70 ms, in place of the test of the surplus | 13 | 25 |

| seeds from 800000 | runs | before | after |
| --- | --- | --- | --- |
| 0.9 times a limit is blocked | 12,000 | 61 | 12 |
| a span is over 1.11 | 6,000 | 26 | 23 |
| a burst at 1.25 times does not show | 6,000 | 5 | 4 |
| one over 0.875 times is not blocked | 3,000 | 4 | 6 |
| a flood is late | 6,000 | 2 | 2 |
| a step is imagined with no fault | 6,000 | 7 | 0 |

The fourth row is probably the price: a burst that has lost some evidence to doubt must now reach 1.12 and not 1. The net also fails just after
a stretch with no evidence, since the spans before then look idle.

Only one of those seeds was used for a fix. In 802248 the second reading of old stamps had blinded a router for good after a step of an
hour there and back. Under it lay an older fault: flows from before a step ahead were learned as the router's lag, so that after
a step back every flow fitted both clocks. The mixes now also bound how much may be no evidence.

Two trades were refused, because each failed one of the usual seeds. Never taking a step during a known delay saved 5 bursts in 15,000 runs, and
let in a new false block, at 1.61. Remembering a backlog's disorder for a second, and not 300 ms, saved 3 in 6,000.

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

**A stall that the uptime does not show.** An agent stalls for 2 s, and its uptime goes back by as much. Another's path
holds its datagrams for 2 s, and the first of them carry a burst. Stamps, numbers and arrivals are equal, and the second is
assumed, unless half of what the pause would owe comes under one stamp (seed 412105, which was 3.34). If a delay ends during the stall, arrivals hide part of it too (400742, 409523).

**A step back with a delay.** Traffic is steady at 0.85 times, and a whole-second clock goes back 500 ms within one of its
seconds. Those stamps carry twice the traffic. Another router really has twice the traffic for that half second, which
is a span of 1.27 times, and its datagrams are delayed by 500 ms from then on. Both send the same stamps and headers at
the same moments, until the delay ends, and that may be after the 3 s that a block has. With no sign of a delay, the
first is assumed. With one, the second is, unless flows recede as far as a step would make them.

## Still open

These are not proved impossible. `MIXES=N..N+1` runs one.

| case | seeds |
| --- | --- |
| A step back of 200 to 900 ms within seconds of a delay or another step gets 0.9 times blocked. One of 390 ms or more that does not turn the header back is the case above. | 800831, 802506, 806311, 807989, 810111 |
| The same with flows in order, which should have shown it. Not diagnosed. | 800146, 801152, 804580 |
| An sFlow agent's other traffic stops for 300 ms in each second, around its stall: up to 1.21. In the two that were read, that traffic paid off the agent's debt while the victim still owed. | 417511, 503907, 504677, 514206, 529968 |
| An sFlow agent stalls and then sends in bursts, after two steps back: 1.33. Not diagnosed. | 521530 |
| A flood begins just before or inside its sFlow agent's stall, beside other faults. It is late. | 513807, 607735 |
| A burst that comes with a delay is missed. A step is imagined, or a backlog's flows seem to recede. | 700583, 700892, 804906 |
| A flood that begins with a step back or a delay is late. | 802985, 804945 |
