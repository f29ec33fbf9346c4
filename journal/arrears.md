# An sFlow agent in arrears

## The problem

An agent that was paused for 300 ms in every 320 got hosts at half of their limit blocked by its backlog. A [first rule](hidden-backlogs.md#pauses-that-add-up-undone) turned the debt into one long stop.
It was undone, since traffic that merely pulses then hid any flood for many seconds. The two send the same bytes while the pauses last, so the debt cannot be denied. It has to cost less.

## The rule

A stop doubts all samples for a time. The rule doubts only those that a queue is likely to hold. The first and third of its assumptions have since [proved false for some queues](#what-remains).

- A queue is sent as fast as the agent can. So it is empty once the agent runs for 200 ms at under 0.6 of its speed between the pauses, or wakes with only counters to send.
- It holds no more than is owed, with a margin for the usual pace being 10% off.
- It is for the destinations that the agent has been sending, in about their shares. They are told apart in 32 groups.

Samples within the usual pace stay evidence throughout. Windows are partial from the first pause until the debt ends.

## Measurements

These are seeds 7,000 to 7,999 of `CHECKS=rationed,rationed_flood`, which were used while designing. The rows differ in how many samples of a run are within the usual pace.

| believed after a pause | innocent runs that fail | late floods |
| --- | --- | --- |
| all, as before | 454 | 0 |
| the greater of the pause's share and the run's | 3 | 80 |
| **both, but no more than in any earlier run until the run's own share is greater** | **3, none of them a block** | **0** |

Of the next 1,000 seeds, one innocent run failed, with no block, and no flood was late.
Believing both shares outright left a block in 1 of 60 other seeds, since the first second of the drain then holds too much.
`worlds::table` for prompt agents, on 100 seeds of each of seven kinds of trouble, is the same in every cell with and without the rule.

## Cost

The opposite fault was staged behind a faultless agent with no counters, with three kinds of pulses and three short floods.

| the flood begins | missed before | missed now |
| --- | --- | --- |
| 0.5 to 9 s after the pulses, on another host, of 54 | 2 | 2 |
| the same, on the pulses' host, of 54 | 0 | 0 |
| in the pulses or at their very end, on another host, of 27 | 4 | 7 |
| the same, on the pulses' host, of 27 | 7 | 15 |

The third row's new misses are bursts of 1.5 times among gaps of 300 ms, which are not owed a block. In the last row, the flood is what a drain would send, and in a disturbance nothing is blocked until the two differ.
Pulsing traffic also makes such an agent's windows partial for up to a minute.

## A host that is faster by itself

An independent, model-run test on real processes showed that the cost was not only to short floods, and that counters do not avoid it if they fall inside a pulse. After 30 s of pulses of 100 ms in 500, a lasting flood at twice its limit was blocked after 13.3 s, where 0.6.0 takes 0.6 s.
It equals a drain until the debt is repaid, which takes 8.4 s, and the rest came from the rule's margins. Nor was it only floods at the pulses' speed: five times a limit waited for 3.9 s.

No rule serves both sides while the bytes are the same. But a queue speeds up all of its destinations, and a flood only its own. So a group that is alone in outrunning its usual pace is now doubted for only 2 s after the last pause.
The two sides then still meet only where an agent has a single host, and there the faultless agent's flood comes first.

The innocent runs are seeds 20,000 to 20,299, at 0.75 times a limit. Those with one host fail by a block or by a wrong window, and the others by a block.

| rule | seconds to block 1.5, 2 and 5 times a limit | one host | one host that rises by a fifth | a host with 80% or 95% of the traffic |
| --- | --- | --- | --- | --- |
| no arrears, as in 0.6.0 | 0.7, 0.4, 0.2 | 454 of 1,000 other seeds | | |
| the first rule | 22.3, 13.2, 3.9 | 1 | 40 | 0 |
| no margin on a group's share | 17.3, 10.2, 3.0 | 1 | 102 | |
| the debt lasts no longer than the pauses did | 22.4, 13.3, 3.9 | 1 | | |
| every debt ends 2 s after the last pause | 2.8, 2.3, 2.2 | 26 | 64 | |
| a lone group is doubted for 1 s | | 47 | 89 | 0 |
| **a lone group is doubted for 2 s** | **2.6, 2.2, 2.0** | **29** | **66** | **0** |

Ending every debt after 2 s would take the protection from agents with many hosts too, and leave their windows complete and wrong.

## Hosts that begin in the pauses (not kept)

A queue's tail need not have the shares of its head. So a further rule doubted every sample beyond the usual pace while the groups that were still owed some ran at over 1.3 times that pace.
Of 300 hosts that began or grew in the pauses, it left 17 blocked in place of 102. But behind a faultless agent, 100 of 480 floods in or just after other hosts' pulses were missed in place of 59, and a lasting one took 7.1 s in place of 3.4 s.
That trades a rare fault's harm for the same harm with no fault, so it was not kept.

## What remains

[Who speeds up](who-speeds-up.md) ended the false blocks of several hosts, and the late blocks at twice a limit. It lists what is left.

After a minute the pauses are taken for the agent's rhythm, and the debt is forgotten. A longer memory would let pulses keep windows partial, and delay their host's floods, for as much longer.
