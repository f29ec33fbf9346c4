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

## One reading for a whole backlog

`two_seconds:sflow` still missed 2 of 6,000 floods, each in two delays. In both, the flood's first samples had caution because a queue was draining. When the drain stopped, the rest got 2.7 to 2.9 s of slack, and neither half crossed the limit. Several false blocks were the reverse: a backlog had slack, and lost it at once.

| change | what it gave |
| --- | --- |
| A silence that has got no slack within 600 ms gets none later. Slack over 1.8 s is given up by a fifth of the time that passes. | Both floods are blocked, and 15 of the 18 false blocks remained. Without the second part, five frozen mixes were blocked that are now spared. |
| A rush's samples have caution until 3.8 s after the silence, and not only 1.8 s each. A flood of two seconds still crosses its limit in that span. | 10 of the 18 remained. |
| The slack is kept only if a backlog has shown, and a rush is twice the usual pace. | Without these two conditions, 12 of 6,000 floods were missed. |

These are from seed 900,000,000 on, and only the first and fourth rows guided a change.

| check | before | after |
| --- | --- | --- |
| `two_seconds:sflow`, of 6,000 | 0 | 0 |
| `three_quarters:sflow`, and the same with one frozen stall, of 2,000 each | 0 | 0 |
| `lasting:sflow`, of 2,000 | 14 | 14 |
| `agents`, of 2,000 | 26 | 26 |
| `three_quarters:sflow:frozen`, of 16,000 | not run | **16** |

## What remains

Sixteen in 16,000 is not under 1 in 1,000, so this is still open. In most of them a path drains during the stall, and fills its silence. Nothing is then left of the stall but its backlog.

[Caution for any surplus that begins in a drain](../experiments/masked-stalls.patch) spared 7 of those 16, and 6 of the 10 older ones. But it made 30 lasting floods in 2,000 late in place of 14, and missed a pinned flood of two seconds, so it is not in the product. It also counted the swings of other traffic as a backlog. A higher bar for the surplus has not been tried.

One of the 16, seed 900013251, has no stall at all, but a step back in a slower path.
