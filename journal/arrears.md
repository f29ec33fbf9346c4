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

## What remains

An independent, model-run test on real processes refuted three claims, each in every run.

- A queue's tail need not have the shares of its head. A host that begins or grows during the pauses is blocked at half of its limit, as it was before the rule.
- A queue need not keep its speed. A drain at half of the speed between the pauses ends the debt, and steady hosts are blocked, as before. `exports/arrears_block_other_hosts` shows both.
- The cost is not only to short floods, and counters do not avoid it if they fall inside a pulse. After 30 s of pulses of 100 ms in 500, a lasting flood at twice its limit is blocked after 13.3 s, where it took 0.5 s before the rule. It equals a drain only until the debt is repaid, which takes 8.4 s, and the rest comes from the rule's margins. `routers/pulses_hide_a_lasting_flood` shows it.

The rule stays despite that new delay. Without it, 454 of 1,000 innocent runs had a false block or a wrong complete window, while the delay needs an agent whose whole traffic pulses, and a flood at about the pulses' speed. Narrower margins were not tried. They could not bring the delay under 8.4 s.

In the same script, a flood at 1.5 times takes 59 s, and windows say that the agent is stalled 50 s after the last pulse. That took over 45 s in 0.6.0 too, and has not been traced.

After a minute the pauses are taken for the agent's rhythm, and the debt is forgotten. A longer memory would let pulses keep windows partial, and delay their host's floods, for as much longer.

The three runs that fail have a complete window that is over 15% off. Their agents nearly keep up, so that hardly anything is owed when a pause begins.
