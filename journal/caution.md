# Caution near a disturbance

## The problem

Traffic at 0.75 times a limit was still blocked when a clock stepped back beside another fault, or a starved sFlow agent was
believed too soon. A flood at a worth of 20 bears only 300 ms of slack. So [more slack](slack-for-steps.md) had to be earned by
a diagnosis, and each diagnosis failed both ways. Most traced false blocks had no slack at all.

## The design

A block needs a crossing and a test of chance, and only the second is so tight. Twice a limit for two seconds crosses with any
slack under two seconds, at any worth. So an interval now has a second part, its *caution*, which only the crossing respects.
It widens no interval beyond 1.8 s. It can then be given on any sign of trouble, and a wrong sign costs such a flood only time.

- **Flows** get three quarters of the longest step that their disorder and headers leave room for. The signs are a pause, a late or
  backward header, flows that have aged, or datagrams that no one offset fits to within 100 ms. The stream's total is not asked.
- **Samples** get the backlog that the slowest harmful drain would have left since a silence, whatever the stall's own rules believe.
  A datagram that was overtaken by over 330 ms gets that distance.

The pile, the ceiling, the wait for a punctual tick and two fences of caches went. `exporters/src` still grew by about 120 lines.
**This is not the one argument that was wanted.** The size of the doubt needs no diagnosis, but its start still needs a sign.

## What each change gained

These seeds were used while designing, and the changes went in a few at a time.

| change | gain |
| --- | --- |
| Caution in place of the pile, with the fit of one offset as a sign | It ended 10 of 17 false blocks of flow routers, the sorted scan's, and 8 of 10 missed floods. |
| No ceiling | It ended two false blocks in which other traffic fell as the clock stepped. No flood in 5,200 mixes was newly late or missed. |
| Caution in place of a cache's fences | It ended the other two misses. |
| Aged flows and backward headers as signs, and caution for all of a troubled disturbance | Of 15 false blocks in 20,000 further hard mixes, 6 were left. A wider search for twins came with it. |
| IPFIX records wait 300 ms while their flows look odd | It ended four in which the header's sign came just after the crossing. |
| The aftermath of a silence, and an idle agent must be no faster than usual | It ended the six sFlow seeds that tests listed. |
| A stop counts as a pause only if the aftermath has seen the old pace too | It ended 6 of 15 starved agents' blocks. |

## What was not kept

- **A lower weight in place of a wider interval.** A weight of 0.55 covers any one step and needs no fading. But by calculation, random
  sampling at a worth of 100 would then be blocked after one hidden step in a hundred. It was not built.
- **Caution after any long lag of an agent.** A step ahead looks like one, and weak floods were up to 6 s late.
- **Caution while a queue drains behind sFlow.** Its first samples prove nothing already, and a flood at a worth of 20 was missed.
- **Waiting for a burst's end whenever a flow recedes.** A cache's flood was 300 ms overdue.

## The pair

`tests/routers/twin.rs` builds a router whose clock never steps, whose delay keeps within 100 ms and which never falls silent. It may add
a flow up to 50 ms after it has read its clock for the header. A block is excused only if that router sends the same bytes at the same times,
from five seconds before its flood until a second after the flood is proved. Only `cancels.rs` uses that excuse.

## New seeds

The seeds are from 70,000,000, and both columns have the same ones. One change followed these runs, which was to drop the caution of a draining
queue behind sFlow. The rows for sFlow were run again and stayed the same. The goal of no failure was missed.

| check | before | now |
| --- | --- | --- |
| 0.75 times crosses, 12,000 IPFIX mixes with a step back beside another fault | 18 | 8, of which 3 are the pair |
| the same, 4,000 worlds of flow records with a short step back | 5 | 0 |
| 0.75 times at random is blocked, 3,000 such worlds | 0 | 0 |
| 0.75 times crosses, 3,000 sFlow mixes with a stall beside another fault | 0 | 0 |
| a block that is not excused, 2,500 starved agents | 15 | 5 |
| two seconds are missed, 4,000 delayed worlds, mostly at a worth of 20 | 5 | 0 |

The usual mixes, from 70,000,000 and 71,000,000, blocked 0.75 times once in 20,000. They missed a flood of two seconds once in 4,000
before that last change, and never in 5,500 after it. No burst in 2,000 was missed, no detection in 1,500 was late, and none of 1,500 caches that step
blocked anyone. Two lasting floods in 2,000 were late as before, but one of them by 2 s in place of 8 ms.

Neither the carrier's time to block nor the cost in processor time was measured, and no recording of a stopped agent was replayed.

## What is left

| what fails | seeds |
| --- | --- |
| A step back meets a step ahead or the end of a delay. In those that were traced, the limit was crossed before any header showed a fault. Waiting a second for every IPFIX block would end them. | 52000521 and 52016308 in `cancels.rs` |
| A starved agent's queue grows with no stop, or outlasts the caution. | 60000808 and 60001056 in `worlds.rs` |
| An agent's clock steps in its drain, or other traffic leaps in it. | 52001811 and 60002733 in `cancels.rs`, and 70008560 |
| A step back helps random sampling at a worth of 100 over the limit. That was 2 of 3,000 worlds on an earlier range, and neither was traced. | none in a test |
| A slower path passes for a step inside a thin stream's long drain, and cuts a flood in two. | IPFIX 53000050 |
