# An interval for each sample

## The problem

With no fault at all, an sFlow agent that sent once a second got 17 of 20 hosts blocked within 40 s, at 0.75 times a limit
worth 20. The promise is once a year. Each sample had its datagram's time, so the test of chance took a second of traffic for
a fifth of one. About twenty more known issues came from eight files that guessed what an agent had done, and moved, rationed
or doubted its samples to suit. Each new guess had brought new issues.

## The design

A sample keeps a best guess, by which it is counted, and gains an interval that holds it. A span counts only the intervals
inside it. What it counts is then a subset of what passed in it, and both tests rise with the count. So whatever is proved
would be proved from true times. The first 25 ms of an interval are left out, since the detector rounds to that anyway, and
prompt agents then stay on the short path.

`exporters/src/queue` bounds an agent's lag. Facts alone give no bound, since any export can be the backlog of innocent
traffic. It assumes that an agent sends in order, and that one which is behind gains a quarter of the time that passes.
A slower steady drain cannot lift 0.75 over a limit. Flow times in whole seconds get half a second each way.

## What it gained and cost

`ONLY=Sflow,Turns MIXES=0..100 cargo test -p floodwall-exporters worlds::table -- --ignored --nocapture`. Each cell is
**now / before [the second pass](#the-second-pass)**, in 100 runs on the same datagrams. These seeds were used while designing.
"Crosses" asks for no test of chance, and most of the missed floods are not promised.

| agent | trouble | 0.75 crosses | random 0.75 blocked | twice missed, worth 20 | worth 100 or more | wrong complete window | complete, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| prompt | none | 0/0 | 0/0 | 0/0 | 0/0 | 0/0 | 100/100 |
| prompt | a stall | 0/0 | 0/0 | 28/26 | 5/4 | 0/0 | 85/88 |
| prompt | a slow drain | 0/0 | 0/0 | 35/35 | 7/6 | 2/4 | 79/84 |
| prompt | starved | 3/9 | 3/7 | 50/46 | 19/17 | 4/15 | 72/77 |
| in turns | none | 0/0 | 0/0 | 15/16 | 0/1 | 0/0 | 99/99 |
| in turns | a delay | 0/0 | 0/0 | 34/34 | 10/10 | 0/6 | 88/90 |
| in turns | a stall | 0/0 | 0/0 | 65/65 | 18/19 | 1/3 | 72/77 |
| in turns | a slow drain | 0/0 | 0/0 | 70/70 | 22/22 | 0/1 | 65/69 |
| in turns | starved | 6/7 | 0/1 | 70/69 | 30/29 | 13/37 | 64/72 |

The median time to block behind a steady prompt agent is 501 ms in both. That is simulated time, and neither the carrier's
benchmark nor the cost in processor time was measured.

Real pmacct and softflowd were recorded for 150 s each by [a script](../experiments/record_export.py), on a busy machine, and
replayed by the test `recorded::recording`. Each has 32 innocent hosts and 213 floods of each kind. They too were used while designing.
Each cell is **the first pass / 0.5.0**. The recordings were not kept, so the second pass was not run on them.

| recording | 0.75 crosses | 0.9 crosses | twice missed, worth 20 | worth 100 | 1.5 times missed | complete of 130 |
| --- | --- | --- | --- | --- | --- | --- |
| pmacct, level traffic | 0/0 | 0/0 | 0/0 | 0/0 | 95/1 | 130/124 |
| swinging traffic | 0/0 | 0/1 | 44/8 | 0/0 | 126/40 | 128/40 |
| paused for 0.9 s every 6 s | 0/0 | 0/0 | 66/28 | 0/10 | 149/69 | 108/68 |
| swinging, paused for up to 3 s every 11 s | 0/0 | 0/4 | 169/89 | 104/70 | 188/119 | 57/16 |
| paused and then throttled | 0/4 | 2/6 | 137/53 | 97/30 | 170/76 | 81/57 |
| the same, swinging | 0/5 | 0/8 | 205/80 | 186/67 | 208/110 | 32/12 |
| silent between 25 floods | | | 24/23 | 24/24 | 24/24 | |
| softflowd in whole seconds | 0/0 | 0/2 | 207/207 | 0/0 | 213/213 | 130/130 |

So short floods are missed far more often in the seconds after a stall. That is the price of the first column.

[The flow clocks' page](flow-clocks.md) has the runs on new seeds. The goal of no failure in them was missed. So was the aim
of half the code: `exporters/src` had 8,775 lines and has about 8,900, with declared routers. The queue has about 750 and the
clocks about 2,100, so deleting both would not have halved it.

## What was tried

A [prototype](../experiments/interval-clock.patch) bounded the lag in 80 lines, and never ended a doubt early. Its own runs
had 4 crossings in 5,000 faults, and 46 in 1,000 behind starved agents, which is fewer than now. But it capped a backlog at
5 s, which the tests of 8 s and 30 s rule out. By calculation it also keeps a prompt agent's slack for 12 s after a backlog
of 3 s has come at once. Most of the queue's size is the price of ending those doubts sooner. The rules went in a few at a
time, so the figures below do not show each alone.

| tried | result |
| --- | --- |
| Ending a stall once the pace is usual again, for any agent | Throttled pmacct looks usual, and 4 of 64 hosts crossed. Only prompt agents may end so. |
| Ending it once an agent with slow turns slows down | Traffic that rose in the stall made it seem made up, in three of the four crossings in 300 drains. |
| Advancing by the pace from before the stall | Starved agents crossed 84 times in 600. With the fastest pace since, and other changes, it was 43. |
| Learning any gap that came twice as the rhythm | Two stalls became a habit. |
| Learning no late gap | pmacct's swings never left their stall, and none of 130 windows was complete. Gaps of over a second now need three in a row. |
| Widening by a whole-second uptime's lateness | pmacct's uptime lags by up to 1.4 s by itself, and 19 of 213 floods were missed with no fault. |
| Raising the bound at any relapse | It fed on itself, and gave a steady agent 3 s of slack in 1 of 300 runs. It is now for quick agents alone, and 1,000 runs missed nothing. |

The first run on a real cluster blocked every host. The model was not at fault: the collector still passed no slack on.

## Inputs that send the same turns

L is a second at the limit, and turns are a second apart. `tests/routers/slack.rs` builds both sides of each pair, asserts
that they are equal, and holds the answer.

| turns | innocent | flood | answer |
| --- | --- | --- | --- |
| 0.75, 0.75 | 0.75 for two seconds | 1.5 for one second, across a turn | No block. No span surely holds more than the limit. |
| 0, 1.5, with other traffic absent too | One turn is held over. | Traffic pauses, and a burst follows. | No block. A steady agent's burst is promised one, so this stays a known issue. |
| 0, 0, 2.25, or 0, 0, 0, 0, 2.25, 2.25 | Two or four turns are held over. | Traffic pauses, and a flood follows. | The block, which the flood is promised. 0.5.0 spared a host with a past here. |
| 0.5 six times, then 2.25 | An agent at its top speed queues behind a neighbour's flood. | The flood moves to this host. | The block, for the same reason. |

A flood of two seconds at a worth of 20 gives turns of 20, 40 and 20 samples. By calculation, random sampling at 0.75 gives
80 samples in three turns some tens of times a year, so it cannot be blocked.

## The second pass

One starved stall in 15 crossed, and 77 of 20,000 mixes had a wrong complete window. Nearly all of those were sFlow.

| what tracing showed | change | gain |
| --- | --- | --- |
| In five of nine crossings the doubt ended just as the drain sped up. A thin second and a fast one had averaged to a usual one. | Each second is judged by itself, and the pace must be kept for as long as the silence. Windows wait for that too. | From 16 crossings to 9 in 200, and from 52 wrong windows to 20. |
| With traffic that swings, some second matches the old pace by luck. | An unpaid silence is believed to be a pause only if the agent resumed at its old pace, and has kept it. | From 13 to 10 in 200 other runs, before the pace had to be within a tenth. |
| Rounding gave an agent with turns of 10 ms a gain of 30%. A drain at 125% was never enough at a time to show. | The gain is exact, and a surplus that lasts from the silence on is a backlog. | With the first change, from about 19 wrong windows in 5,000 mixes to 7, of which one is sFlow. |
| A header from before a step ahead seemed an hour late, and the next datagram got an hour of slack. **A lasting flood was never blocked** (2 of 20,000 mixes). | Lateness cannot grow faster than time passes. | Both are blocked. |
| A small step ahead looks like a silence, and a flood then looks like its drain. | With no pause in the arrivals, the doubt lasts 4.5 s at most. | One known seed was 6.5 s late, and is on time. |

| not kept | result |
| --- | --- |
| Never believing a pause | Prompt agents crossed 3 times in 200 in place of 10. But traffic that only paused left windows partial, and short floods unprovable, for four times the pause. Both are promised behind an agent that is steady again. |
| Keeping windows waiting for all of the doubt | Traffic that halved in a silence left them partial for four times its length, in three simulator seeds. They now wait for three unhurried seconds with no backlog showing. That adds one wrong window in 100 starved runs, and came after the table above and the runs on new seeds. |
| Doubting for eight times the silence | From 20 crossings to 15 in 400, but a steady agent's flood was missed after another had ended. |
| The agent's own numbers | Sample numbers and pools are written as a sample is queued or sent, and say nothing of its age. This was reasoned, and not built. |

## What is left

[A later page](stopped-agents.md) takes up the starved agent and the thin turn.

A starved agent breaks the assumption, since its queue can grow with no silence. About one such run in 20 still crosses at
0.75. Of 23 crossings that were traced before the last change, most were of two kinds. A prompt agent had kept its old pace for as long as
its silence, and `tests/routers/slack.rs` builds the promised flood that sends the same. An agent with slow turns had never been
silent for a second. The others outlasted the doubt. No test sorts the generator's runs into these kinds, so it stays a known issue.

Simulator seeds 45002171 and 45004172 had windows that were partial as if an agent had stalled. Both pass now, and the code
that made those marks is gone. They were not traced, and other changes have since redrawn some of their faults.
