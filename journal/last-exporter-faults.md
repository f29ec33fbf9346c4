# The last missed floods and wrong windows behind exporters

## The problem

Seeded runs still missed some floods that are owed, and left some complete windows wrong. Several had been put down to caution without a trace. Each was now traced datagram by datagram, and nearly all had a plain cause.

## Causes and rules

| what went wrong | cause | rule |
| --- | --- | --- |
| A cache hid its first floods. | Six even scans showed a timer for good. Scans that differed little from one to the next were no scans either. | Bursts that have ever wandered are scans, unless they have kept their phase within 35 ms for six pauses, or within 100 ms for twelve. A cache's leap no longer lowers the fall that is slewed. |
| A flood was missed after an agent's traffic fell. | Idleness took a second to show, and one datagram of seven samples began that second again. A fall with no long pause never showed it. | Three pauses that end with a few samples, at under a fifth of the pace, are a trickle. That ends a stall, and a run of pauses too. |
| A burst was missed beside other hosts' pulses. | A prompt agent's turn could last a quarter of the time since its last sample, so four turns became one. | It lasts a quarter of the time since its last datagram. |
| A burst in an agent's first samples was missed. | After datagrams with only counters, they had a second of slack. | If the agent has sent promptly, that second is caution. |
| Two seconds were missed in a delay after a stall. | The stall had put flows out of order, so the delay passed for a step, and the flood was cut in two. | Under a fine header, only disorder that follows the lateness shows a step. |
| An agent that nearly keeps up left windows 15% off. | Its pauses were learned as slow turns, and it owed too little for arrears. | Long pauses whose samples add up to the old pace make windows partial, for a minute at most. |
| A quiet agent's delay left a window wrong. | Its gaps passed for slow turns, whose uptime may be a second old. | Short gaps for lack of samples are no turns. |
| Two stalls blocked a host, which 0.7.0 had spared. | The small turns between them counted as idle time. | Turns at the usual pace do not. |
| One step back of 397 ms blocked a host, as in 0.7.0. | A flow's age was measured by an offset that was still being slewed, so it got no caution. | It is measured by the estimate. |

The miss behind a starved IPFIX router (seed 90010860) was the test's. The router sent 25 records a second, and the run ended before the flood's 1,000 had left. Such a run now goes on until they have, and the flood is blocked in time. Seed 771000598 has a step of 81 ms inside its burst, which is then not owed.

## What was tried and lost

- **A trickle of two turns** blocked falsely in 1 of 2,000 `three_quarters`, where each of two stalls ended with one sample. Counting prompt turns before the silence left 1 of 3,000 sFlow mixes with a wrong window.
- **The trickle's own pace as the new one** raised `idle` from 16 to about 45 misses in 10,000. A few samples often overstate it, and the next gap then looks like a stall. Half of it gives 4.
- **Excusing the agent that nearly keeps up.** It sends the same bytes as one with slow turns, whose windows state their precision. But two of its three seeds were off by more than a turn when the pauses ended. So both get partial windows.
- **Keeping a frozen uptime's first length as caution** while a queue drains changed 12 false blocks in 2,000 to 13.

## An uptime that stands still

One staged stall beside one queue blocks nobody up to 2.4 s. Caution cannot pass 1.8 s, or it would miss twice a limit for two seconds.

`:frozen` now makes the uptime stand still in every stall of the random mixes. A silence used to be forgotten after 1.5 s if no backlog showed, but other traffic can hide a slow drain. It now stays as caution until the slowest drain is over, which took 21 false blocks in 2,000 to 12. In nine of those a delay that had been there from the start also ends, and in one the backlog leaves in bursts. [A later rule](frozen-uptime.md) ended most of those.

## The result

These are failures on seeds from 820,000,000, with the same tests on both sides. The last two rules above were found by these seeds and by those from 830,000,000. The checks that each bears on were then run again.

| check | runs | 0.7.0 | now |
| --- | --- | --- | --- |
| `three_quarters`, `windows`, `nine_tenths`, `two_seconds`, `burst` | 2,000 each | 0 | 0 |
| `cancels`, `agent_stalls` | 2,000 each | 1 | 1 |
| `cache_steps` | 2,000 | 1 | 0 |
| `uneven_steps_with_no_twin` | 2,000 | 17 | 16 |
| `worlds` | 2,000 | 19 | 18 |
| `starved` | 1,000 | 82 | 82 |
| `rationed`, false blocks | 2,000 | 210 | 171 |
| `rationed`, wrong windows | 2,000 | 5 | 0 |
| `rationed_crowd` | 2,000 | 592 | 0 |
| `three_quarters:sflow:frozen` | 2,000 | 27 | 9 |
| `quiet_delay` | 2,000 | 9 | 0 |
| `first_disorder` | 10,000 | 3,372 | 0 |
| `wandering_scans` | 2,000 | 19 | 1 |
| `flood_after_flood`, missed | 10,000 | 31 | 1 |
| `idle` | 10,000 | 5,717 | 3 |
| `beside_pulses` | 400 | 75 | 75 |

With `:single`, `three_quarters`, `windows` and `worlds` have no failure in 2,000 seeds from 830,000,000. From 840,000,000, `cache_steps` has none in 2,000, and `uneven_steps_with_no_twin` none in 6,000.

`worlds::table` on seeds 5,000,000 to 5,000,149 has no more false blocks or wrong windows than before these rules, in any of its 35 rows. Longer caution has a price in an sFlow agent's delays, where these floods are not owed. Of 150 runs, bursts are missed in 68 and not 59, and two seconds at a worth of 20 in 44 and not 41.

The few floods that are still missed follow a silence that a stall would have made too, before a trickle has shown. `pairs.rs` holds both sides.
