# What an sFlow agent's backlog may prove

## The problem

An agent that was paused for 300 ms in every 320 got hosts at half of their limit blocked on real processes. Under [strict checks](strict-twins.md), an agent whose top speed swings
had 0.75 times a limit cross it in about one run in 19, and a wrong complete window in one in 14. A frozen uptime beside a draining path blocked in all 18 staged cases.

The aim was that a block rests only on what holds wherever each sample was taken, and that a window is complete only if no such placement changes it.
No datagram [proves a queue empty](unknown-queues.md), so that aim needs a bound on the queue, and every attempt below is a choice of bound.

## Pauses that add up (undone)

A pause of under 380 ms was no stop, and after two of them they were the agent's rhythm. What it owed was then forgotten.

An agent that used to send at once, and now sends more than its usual turn between pauses while samples are missing, is draining a queue. Thinner traffic makes no turn larger.
So its stall goes on, and its windows are partial. Its samples are still believed with up to 1.5 s of slack, since they come no faster than they were taken.
Once it begins to repay, all that it owes becomes one stop. After a minute the pauses are its rhythm, since no slack reaches much further.

`CHECKS=rationed` draws pauses of 150 to 1,000 ms for 2 to 20 s. These are seeds 2,000 to 2,999, which were used while designing.

| rule | runs that fail, of 1,000 | what else happened |
| --- | --- | --- |
| none | 443, with 432 blocks and 416 wrong windows | |
| any pause after more than six fast samples, owed or not | 0 | Even with a debt required, it failed the test of a flood that merely ends. |
| ten more samples than the pace gives, with a debt | 20 | Steady agents with slow turns missed 5 of 400 floods that are owed a block, against none. |
| **prompt agents, with a debt, and turns larger than before** | **10, with 6 blocks** | A flood during the pauses took over 4 s in 296 runs, against 278. |

In five of the ten, the agent sends about ten samples between pauses, as thinned traffic does. The others nearly keep up, and were not traced. On 1,000 new seeds from 5,000, failures fell from 414 to 8, with 6 blocks.

## Belief after a drain (undone)

These are seeds 200,000 to 200,399 of `worlds::table`, for each of the two kinds of starved agent. Floods are those in or near the stall, and few of them are owed a block.

| rule | crossings | wrong windows | twice a limit missed | bursts missed | complete windows |
| --- | --- | --- | --- | --- | --- |
| before | 44 | 64 | 190 | 549 | 71% |
| No belief, and no complete window, until the slowest drain is over | 7 | 21 | 246 | 603 | 49% |
| Always the slowest drain's backlog as caution | 27 | 63 | 198 | 573 | 70% |
| **That caution, unless the backlog came quickly or none came (chosen)** | **30** | **63** | **195** | **562** | **70%** |
| That caution always, and partial windows meanwhile | 27 | 45 | 196 | 573 | 65% |
| Partial windows only while a backlog that has shown is unpaid | 30 | 51 | 194 | 562 | 68% |

The first attempt is the aim itself. It missed far more floods around a plain stall behind slow turns (122 of 400, against 73 without it), and still left 21 wrong windows, since a backlog can grow with no silence.
With the caution always on, 214 of 400 bursts were missed around a plain stall, against 151. The chosen rule misses 154.
**Every attempt at the windows failed.** Each left a third or more of them wrong. Those that were run against the tests of completeness made undisturbed windows partial, the last in 1 of 400 mixes.

On new seeds, 300,000 to 300,399, crossings fell from 42 to 33, and those with no excuse from 7 to 6. Wrong windows stayed at 52. Missed floods stayed at 223, and missed bursts rose from 552 to 563.
Of 1,000 lasting floods in disturbed sFlow mixes, 5 were late against 4. Seed 130,000,191 was late by 0.4 s with this change.

## Why both were undone

Neither rule had been measured against a faultless agent whose traffic comes in dense pulses with a lower mean. An independent, model-run test did that on real processes, with pulses of 30 ms that were 200 or 500 ms apart.
The pulses passed for an interrupted drain, and the next flood for the repayment of its debt.

| behind a faultless agent | with both rules | with neither |
| --- | --- | --- |
| short floods missed after 8 s of pulses, of 24 | 9 | 0 |
| longest time to block twice a limit after 30 s of pulses | 26.8 s | 0.6 s |

Those floods are owed a block in plain use, while the false block needs a starved agent. Letting counters clear the debt was not tried, since an agent without counters missed 14 of the 24.
The caution after a drain also follows any short silence whose samples never come, as after such pulses. It was removed with the first rule, and its own share of the misses was not measured.
A [narrower rule](arrears.md) has since replaced the first. `routers/pulses_hide_an_agents_next_flood` guards it.

## A frozen uptime as a path drains (kept)

A queue that drained was taken for the whole cause of a late arrival. But a sample was surely taken only between its stamp and its arrival, so that time is now caution.
Blocks fell from 18 of the staged stalls to 2, both of 3 s. Behind turns of 750 ms it cost a flood its block, so it applies only to turns of up to 330 ms.
Then none of 1,000 new delayed floods of two seconds was missed.
