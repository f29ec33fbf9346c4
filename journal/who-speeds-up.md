# A backlog speeds up every host, and a flood's end stops only one

An sFlow agent's silences were judged by its total pace. Two faults came from ignoring whose samples those were.

## Repeated pauses

After 20 s of pauses, a backlog got a host at half of its limit blocked if that host had begun in the pauses, or if the queue left at half speed. [Arrears](arrears.md) doubted each group's samples up to its share of the debt, and a host that is still in the queue has no share.

The other hosts are the witness. While they outrun their old pace, and have yet to make up what they owe, every sample has slack back to the first pause. These are failures in `rationed_crowd`.

| rule | fail |
| --- | --- |
| 0.7.0 | 552 of 2,000 |
| The same slack, but within the total's debt. A host that joins makes the total repay early. | 82 of 500 |
| The other hosts' own debt, against their pace before the pauses | 1 of 500 |
| And the total may show the shortfall too | 2 of 2,000 |
| **And after ten pauses it need not beat chance** | **1 of 2,000, a window and no block** |

The host to leave out was first the busiest. With two equal hosts and a third that joins, that is an old one, and `exports/arrears_block_other_hosts` still failed. It is now the one furthest over its share.

A like rule had been [rejected](arrears.md#hosts-that-begin-in-the-pauses-not-kept) for missing floods beside other hosts' pulses. This one misses 78 of 400 such floods in place of 77, since it ends as soon as the others are slow.

An agent with one host has no witness. Twice a limit took 21 s to block after pulses with gaps of 1.6 s, which breaks P1. A host that keeps to over 2.2 times its old pace for two seconds is now believed. That alone raised false blocks from 60 to 63 of 500. So a drain at up to 2.2 times waits, if it is just as fast as the pulses were, and 39 remain. Each of those equals a flood that P1 names. The price is that 1.5 times a limit, straight out of pulses of that speed, waits for up to twice their length.

## Idle agents

Behind an agent with 2.5 samples a second, 4 to 10 of 24 floods of 3 s were never blocked. Each flood raised the pace, so its end was a stall, and the next flood a backlog. `idle` missed a flood in 1,127 of 2,000 runs.

| rule | fail, of 200 |
| --- | --- |
| A host or subnet that had most samples and has none after a pause has ended. | 60, and agents that sort their turns got false blocks |
| It is judged by a random few samples of several turns, and only for an agent that has been idle. Three pauses that each end with a sample or two also show that. | 21 |
| **An idle agent has no aftermath, and the pause that ends its stall begins no new one.** | **0, and 4 of 2,000** |

Taking the lowest recent pace for the usual one was not tried, since a stall in a new host's first seconds would then block it.

## What remains

- An agent that is paused again and again but nearly keeps up can leave a complete window over 15% off (3 of 2,000 runs). Its precision does not always cover that.
- An agent that holds samples for 250 ms, and whose traffic falls to a thirtieth, can hide a flood of two seconds in the next three (8 of 1,000 runs).
