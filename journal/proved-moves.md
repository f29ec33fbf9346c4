# Which windows a fault spoils, and which bursts are believed

## The problem

About one disturbed mix in 700 had a complete window with misplaced records, and one steady mix in 2,500 missed a burst of 1.5 times a limit.
About seventy seeds of the first kind and thirty of the second were sorted by cause, in several rounds.

## Windows

The largest kind had one cause. A step spoiled windows only if the *placement* jumped, and whether it jumped depended on the estimate, which
moves by itself behind whole seconds. So a move of 105 to 150 ms, or one that came in parts, was slewed in complete windows.

Each datagram bounds its distance from both sides. `clock/band.rs` keeps the greatest lower bound and the least upper one for five to ten seconds.
If they are over 100 ms apart, with 4 ms for drift, the router cannot be steady, and its windows are spoiled however the move is followed.
That replaced the rule which began a quick slew a second late. A coarse clock is exempt just after a step, since its health already states that error.

| other causes | change |
| --- | --- |
| A step back in a stall stamped flows in windows that had closed as complete. | While such a step is likely, they count where the doubt began. |
| A step in a draining backlog moved flows that were older than any lag so far. | It spoils from the flows' front. |
| A delay that added to a step was followed with it, and shared its five seconds. | They run from when the lateness last grew. |
| A fall spoiled windows up to the present, though records had been placed beyond it. | It spoils up to the last place. |
| A fine header skipped the last of a delay. | If the arrivals kept their pace, the delay's windows are spoiled. |
| A delayed IPFIX record with no usable time counted at its arrival. | It counts when it was sent. |
| An sFlow stall of about 200 ms drained before its surplus beat chance. | Windows go by any fuller turn. Slack is as before. |
| A long drain in slow turns passed for the usual pace. | Its windows are partial while it pays off its debt. |

The code grew by about 300 lines, and only one rule went.

## Bursts

| cause | change |
| --- | --- |
| A new agent's first 100 ms may be one turn, and had a second of slack. | They wait up to 250 ms. An agent that keeps its pace for that long is sending no turn. |
| A step ahead of under 100 ms looked like a late turn, and thin traffic then got 300 ms of slack. | A datagram that comes when it is due is not late, outside disturbances. |
| An idle stream forgot the gap that a small step had left among its stamps. | It keeps it. |
| A new cache's growing disorder passed for a step back. | That needs two rounds of the usual disorder. |

What is left is one IPFIX mix in 1,000. A step ahead of 45 to 99 ms falls inside the burst, and whole seconds do not say where. The stamps then hold the burst
in up to 1.099 s. A router with no step, whose traffic really passed so, sends the same bytes. At a worth of 150, random sampling of 0.9 times the limit
gives that count in that time about twice a year, by calculation. **So two promises contradict each other, and the safe side is taken.** The burst is judged by its stamps.
A smaller step's count is rarer, about 0.35 a year at 71 ms, but [the budget](spans-under-slack.md) has only 0.24 left.

Below a worth of 150 the contract does not protect 0.9, so a steeper rise of the innocent load was tried. A target's worth is measured, though, and mixed rates blur it.
These are `false_blocks`' figures for 0.9 at a worth of 150. The last column is calculated.

| the load goes from 0.84 to 0.9 between worths of | blocks a year, one rate | 500 to 4,096 | 500 and 16,384 | worths that a step of 99 ms can hide |
| --- | --- | --- | --- | --- |
| 127 and 145, which is kept | 0.71 | 0.13 | 0.48 | 117 to 180 |
| 140 and 145 | 0.71 | 4.5 ± 3 | 39 | 141 to 180 |
| 148 and 150 | 0.71 | a million | a million | 149 to 180 |

A test of chance that skips a hole in a span was not built. A step of under 75 ms may leave only one empty slice, and a cache that stamps its flows as they leave
smears the hole away. It might win the longer steps behind other routers.

## What the checks now allow

All criteria read the generated input, but for the precision that the router's health or the window states, which is capped by the input.
`tests/routers/twins.rs` builds both sides of the rows marked †, and of a delay that stays level, and asserts equal bytes and the bound.

| allowance | reason |
| --- | --- |
| † A step misplaces records by its size, up to the last second in which a router without it would be punctual (`unshown.rs`). | It does not show. A header that runs back, skips a delay or comes early ends this. |
| So do steps that cancel between two datagrams, and a delay that comes before whole seconds have measured a step. | The same. |
| † While an sFlow stall drains, a sample may be later by the agent's turns or its traffic's pauses, if its window's precision says so. | That is slack. |
| A move that does not show has 4 ms of drift in place of 1, and the end of a delay another pause. A stall's 100 ms also covers the 100 ms before it. | Both ends of a move are blurred. |
| A delay that was there from the start adds to a coarse router's stated precision. | Health cannot know of it. |
| Worlds accept a coarse router's stated precision, as mixes do. | It is as exact as it allows. |
| † A missed burst is excused if its stamps, with a steady IPFIX step ahead, fail the test of chance at some phase of the slices. | See above. |

## What failed

- **Spoiling five seconds after every proved fall.** 14 more of the 400 usual mixes were partial outside their disturbances. A small fall is now taken at once.
- **Taking it with no fence.** A slow drain is a run of such falls, and 3 of 500 mixes blocked 0.75.
- **Taking any gain of an agent's clock off its gap.** A draining path then hid a stall of 97 ms, and seed 14002753 blocked 0.75.
- **Marking any fuller turn after a silence.** A stream that had become thin had partial windows.

## New seeds

No fix had seen the seeds from 60,000,000. The first column is from 50,000,000, which was used while designing. The changes went in a few at a time, so no gain is known for each alone.

| check | old code and checks | old code, new checks | now |
| --- | --- | --- | --- |
| a complete window is wrong, mixes | 23 of 16,000 | 9 of 8,000 | 3 of 20,000 |
| the same, worlds of flow records | 3 of about 1,500 | not run | 1 of about 3,000 |
| a burst is missed | 4 of 10,000 | not run | 0 of 20,000 |
| 0.75 is blocked, in mixes | not run | not run | 0 of 10,000 |
| two seconds are missed, in mixes | not run | not run | 0 of 5,000 |
| a steady router has 0.9 blocked, or a wrong or partial window | not run | not run | 0 of 3,000 each |

The price is that 25 of 3,000 mixes have a window that is partial beyond its disturbance's doubt, where 18 of the same had. One world missed a flood, and world 60004756 ended with a window
still open, both as with the old code. No real exporter was run against these changes.

**The goal of no wrong window was missed,** and the known issue stays.

| what is left | seeds |
| --- | --- |
| A move of 120 to 135 ms meets a stall. | 54018251, 60007780 |
| A datagram from just after a step back is placed before any header has run back. | 54023188 |
| An sFlow stall of under 100 ms drains while other traffic pauses, and gets no slack. | 54029127 |
| Several steps come between two datagrams, or a delay grows soon after a coarse clock's step. These were not traced. | 60011053, 60018701, world 60002833 |
