# An uptime that stands still in a stall

## The problem

An independent check left one stall in each sFlow mix, and froze the agent's uptime in it. Three quarters of a limit was blocked in 6 of 2,000 seeds, with stalls from 183 ms. With every stall of the full mixes frozen it was 9 of 2,000.

## The cause

The stamps lack the stall's time for good, but the doubt about that was tied to the silence. It ended too soon in three ways.

- **It ended at once after four times the silence.** A span that held both the backlog and samples from after that moment was short by the whole stall. Other traffic that pauses makes the drain longer, and bunches the victim's samples by 300 ms. All six single stalls were of this kind.
- **A path that drained took it back.** Such a path also shortens the silence, to a quarter at four times the speed.
- **An agent that then sent in bursts used its caution up.** Its slack back to the stall's start counts towards the 1.8 s.

## The rule

A `Lapse` goes by the samples. Those that have come beyond the usual pace ever since the silence are spread at that pace, and the time that they fill is caution, whatever the path does. It is slack in the first 300 ms of a rush, and while the agent's own clock shows a stall too. A second silence within a backlog is judged by the pace before the first, or the backlog would pass for a flood that goes on. After the slowest drain, 300 ms stay for as long as the lateness does.

## What each part gave

The tail of 300 ms by itself spared all six single stalls, and three of the nine mixes. The table has those 15 seeds, and 6 more that its first version still blocked.

| version | still blocked |
| --- | --- |
| the tail, and the lateness as the least length, kept through a drain once a backlog has shown | 8 |
| and up to four times that length, by the surplus | 4 |
| and slack in a rush | 2 |
| and slack in a stall that the clock shows | 0 |

## What lost

- **Caution of the whole silence after every delay** made 7 lasting floods in 2,000 late, and not 3. Counting any later surplus as backlog made it 9, so the count ends once the agent has kept its pace.
- **Judging every second silence by the pace before the first** missed a flood in three short delays. It is done only while the first backlog is still owed.
- **Judging a rush by the usual pace alone** missed a flood that had begun 216 ms before a delay.

## The result

On new seeds from 890,000,000, `three_quarters:sflow:frozen:stall` blocks in 0 of 2,000, and `three_quarters:sflow:frozen` in 18 of 16,000. That is still over 1 in 1,000. Samples of 4,000 gave from 0 to 5, and were too small to tell.

`two_seconds:sflow` also missed three floods behind an idle agent, before this rule and after. A queue was flushed out of order, and only datagrams with samples waited for those that they had overtaken. Those with only counters now wait too.

A stall of 3 s beside a queue is now spared, and with it the delayed burst of one second that sends the same bytes. No block is owed to that.

## What remains

The mixes that are still blocked have a second stall or a path that drains, and often a stall of over 2.5 s. Caution cannot pass 1.8 s, and more slack would cost a delayed flood of two seconds its block. None was shown to equal such a flood.

`two_seconds:sflow` missed 2 of 4,000 from 880,000,000, and 0 of 2,000 from 890,000,000. Each of the two has two delays, one of them over 2.8 s. Seed 880001527 was blocked before this rule, so the rule has cost that flood its block. Both kinds have tests that are expected to fail.
