# When a stopped agent is believed again

## The problem

Two known issues pulled against each other. After a stop in which it lost packets, real pmacct kept over 2 s of slack, and short floods were missed. And a generated agent that drains
its backlog at a changing speed got 0.75 times a limit blocked in one run in 19. Longer doubt helps the second and worsens the first.

## What real agents tell

pmacct and Open vSwitch were recorded with `experiments/play_past_exporters.py` and `record_export.py`, and replayed to `crates/collect/exporters` and its tests' detector. No cluster judged these runs.

- Neither counts the packets of a stop in `drops`. A count would not help, since a queue that drops is full.
- pmacct sends what it kept in its first turn, such as 862 samples where 120 are usual, and then slows down. That shows an empty queue though nothing was made up.
- Open vSwitch just resumes. Its doubt lasted because a flood had lifted its old pace, and ended in the stop.
- A throttled pmacct's uptime lags, and is right again about a second before its queue is empty. **That crossed the limit for 2 of 32 innocent hosts,** which no generator had shown.

## The changes

The first three were switched on one at a time, in this order. The floods are at twice a limit worth 100, among five stops. The 15 on IPv4 hosts were judged.

| change | gain |
| --- | --- |
| A backlog that comes at once shows the agent's speed, whatever is lost | pmacct at 1 in 10 missed 2, from 7. Both floods lie mostly inside a stop. |
| An agent with slow turns is believed after three seconds at its old pace | Nothing, until its second turn was no longer taken for a drain. Then pmacct at 1 in 1 missed 1, from 3. |
| The old pace may be that of the last 20 s | Open vSwitch missed 2, from 4. They are the same two. |
| After a slow drain, the calm must last as long as the drain, up to 3 s | It is aimed at two traced crossings, and was not measured alone. |
| A lagging uptime begins a stall | The throttled recording crossed for no host. It missed 46 of 213 floods, as before these changes, where the rows above had brought that to 30. |
| A stop's windows are partial if the agent returns at another pace | They had been complete with nothing in them. |
| A step ahead and a stall do not prolong each other | Floods that were 14 s and 6 s late are on time. |
| After a stop, thin turns raise the lag with no cap, and slowing down must last as long as the drain | Together, from 6 unexcused blocks to 3 in 700 runs. Two recordings with swinging traffic miss 107 of 426 floods, where they had missed 95. |
| What a drained queue leaves of an unseen silence stays in doubt | One seed's false block is gone. |

| not kept | result |
| --- | --- |
| Recomputing the lag from all samples since the silence, at the fastest pace seen | No crossing at 0.75 went in 600 runs, and floods late in a drain were missed. |
| Marking any silence partial if a thin second follows | 23 of 100 steady agents had partial windows as a flood ended. Only a stop of over a second is marked. |
| Reopening the doubt when most destinations change their pace together | Not built. It would catch many starved runs, but hide floods that are owed a block wherever traffic swings after a stop. |

The queue grew by about 70 lines, where it was meant to shrink. No rule of it was found to be spare.

## The starved agent

**These changes do not make its blocks rarer.** It is a pair. `a_starved_agent_sends_the_same_as_its_twin` builds, for each run, an agent with the same silences and no other fault,
whose samples wait one turn at most, and asserts equal turns. Where the starved agent speeds up, the twin has a flood, and that is the very flood after a stop which the other issue demands.

Every slow drain has such a twin, so having one excuses nothing. `tests/routers/hidden.rs` says from the turns alone when the twin is plainly steady again. A block is excused only if the samples of
those stretches prove it by themselves, and only for the starved kind. Windows are excused unless they overlap a stop after which the old pace did not resume. That is a wide excuse, but the twin's other windows are owed `complete`.

Seeds 9,000 to 9,499 of each kind of agent were new. In their 1,000 runs, each with two innocent hosts, 55 hosts crossed or were blocked, against 59 before. Of those, 51 are excused. **The other 4 are not, and nor are 2 wrong windows, so a narrower known issue stays.**
Those that were traced on earlier seeds had stalls of under a second behind slow turns, or lay at the criterion's edge.

## Other runs on new inputs

These recordings were made after the design. Each cell is **now / before**. No innocent host at 0.75 times its limit crossed it in the last four, or was blocked in the first three, which were replayed before the table's change of the lag's cap.

| recording | floods at twice a worth of 100 | missed |
| --- | --- | --- |
| pmacct at 1 in 10, five stops | 15 | 2/9 |
| pmacct at 1 in 1, five stops | 15 | 2/4 |
| Open vSwitch, five stops | 15 | 3/5 |
| pmacct, swinging and stopped | 213 | 23/41 |
| pmacct, stopped and throttled, twice | 426 | 34/91 |
| the same, swinging | 213 | 84/132 |

Six of the first seven misses overlap a stop, and the other began 1.8 s after one.

Of the mixes from seed 33,000,000, forced to sFlow, none of 1,500 blocked 0.75 times a limit, and none of 1,000 each missed a flood of two seconds or of one. One lasting flood in 1,500 was 1.4 s late, and one mix in 1,000 had a wrong complete window.
Three seeds of an earlier range still fail. In 32001425 a short stall as a delay ends blocks 0.75. In 32001260 a step ahead inside a silence delays a flood by 8 s, and in 32000126 a step of 67 ms hides a burst.

## The burst after a thin turn

Turns of 370, 1 and 739 samples are steady traffic with one turn held over, or a pause and then a burst. `slack.rs` builds both. An earlier reading asked for the block, since the turns come on time.
But real pmacct did just this by itself in 3 of 13 minutes, so hosts at 0.75 times a limit would be blocked every few minutes behind an exporter that the manual recommends.
A burst of one second is owed only up to 50 ms of slack, and slack includes any backlog that an agent may have. So no block stays the answer. Twice the limit in that turn is blocked, which a test holds.

In 32001425 a queue empties in no order, and the backlog of a stall inside it seems merely overtaken, so it gets no slack. Sorting the datagrams that wait anyway did not mend that. Holding them for longer did,
but then seed 12002328 was blocked, since records from before a step back were placed beyond its fence. Neither was kept.
A further 4,000 mixes, run with that sorting, blocked 0.75 three times, and those seeds fail without any of this page's changes too. In each, an agent drains in bursts every 200 ms. They were not traced, and `rare.rs` lists them.
