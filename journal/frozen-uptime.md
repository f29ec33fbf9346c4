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

## Stalls that another fault masks

Sixteen in 16,000 is not under 1 in 1,000. In most of them a path drained during the stall, and filled its silence. Nothing is then left of the stall but its backlog. In others the caution ended while the backlog was still inside a span.

[Caution for any surplus that begins in a drain](../experiments/masked-stalls.patch) spared 7 of those 16. But it made 30 lasting floods in 2,000 late in place of 14, and missed a pinned flood of two seconds.

The rule that was kept (`queue/masked.rs`) does not ask which fault it was. A frozen stall moves the arrivals away from the stamps, and a drain moves them back. So a surplus that begins within 300 ms of any such shift may be a backlog. It has twice the time that it would fill as caution, but no more than the shift's range, for four times that range.

The versions were tried on the 124 mixes of 48,000 from seed 900,000,000 that came within 7% of the limit, of which 32 crossed it. They are those with a stall, another fault and at least 200 samples a second.

| version | crossed, of 32 | lasting floods late, of 2,000 | of 5,000 |
| --- | --- | --- | --- |
| before | 32 | 14 | 21 |
| any surplus within 1.5 s, with caution that fades | 11 | 23 | |
| the same with a bar of 1.3 times the pace, and not 1.15 | 14 | 21 | |
| within 300 ms, and not after a step ahead | 17 | 15 | |
| and caution that is held | 12 | 17 | |
| and less what one host has beyond its share | 12 | 15 | 30 |
| without that, but counting only new surplus, until the pace has been kept | 13 | 14 | 23 |
| and bounded by the range of the shift, and not the sum of its moves | 14 | | |

The test of hosts' shares looked good on the first 2,000 floods, and the next 3,000 showed that it had only hidden a mistake. The count of surplus ran all the time, so what was left of an agent's start or of an earlier stall passed for a new backlog. With that mended, the shares gave nothing and were dropped. The sum of moves would grow without end on a path that always jitters.

Two faults of the kept rule were found by other checks. A steady agent's first fine uptime passed for a shift, which missed 2 of 2,000 bursts and made 4 of 2,000 floods late. And 1.8 s of caution missed a pinned flood whose first samples had 330 ms of their own, so the most is 1.47 s. Neither mend cost any of the 124.

These seeds guided no change, except that bursts and prompt floods from 910,000,000 showed the first of those faults.

| check | first seed | before | after |
| --- | --- | --- | --- |
| `three_quarters:sflow:frozen`, of 16,000, before the limit of 1.47 s | 910,000,000 | 17 | 6 |
| the same, with it | 930,000,000 | not run | 6 |
| `lasting:sflow`, of 4,000, before both mends | 910,000,000 | 20 | 21 |
| `agents`, of 2,000, before both mends | 910,000,000 | the same 25 fail | 25 |
| `two_seconds:sflow`, of 4,000 | 930,000,000 | not run | 0 |
| `two_seconds:sflow:close`, of 4,000 | 930,000,000 | the same 3 fail | 3 |
| `three_quarters:single`, `three_quarters:sflow:frozen:stall`, `nine_tenths`, `windows:single`, `burst:sflow` and `prompt:sflow`, of 2,000 each | 930,000,000 | not run | 0 |

So the price is a few lasting floods that begin near a shift. An independent check had 11 of 1,300 late in place of 9, and the two new ones were 380 and 800 ms overdue.

## What remains

The rate is within what is allowed for several disturbances at once, and `known_issue_an_uptime_that_stands_still_among_other_faults` holds five of the seeds that are still blocked. They are of three kinds.

- Stalls in a row leave a backlog of over about three seconds. It crosses the limit even with all the caution that a flood of two seconds bears.
- A path is flushed in the stall, and makes up for nearly all of it. The agent then looks steady, or the shift is far shorter than the stall.
- A slow drain goes on for over ten seconds, and other traffic that pauses bunches the victim's samples.

Seed 900013251 has no stall at all, but a step back in a slower path.

The three floods that `two_seconds:sflow:close` misses are owed a block, and were missed before this rule too. They have not been traced. `known_issue_a_flood_of_two_seconds_is_blocked_in_an_agents_close_delays` holds them.
