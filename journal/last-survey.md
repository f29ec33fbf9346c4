# The last survey of exporters, and the pairs that lacked a twin

## The problem

Every range of seeds so far had been followed by mends, so none gave the rate at which the released code fails. Two faults had also become exceptions to "never blocked" with no test of their twins.
An independent, model-run reading did both on 53d73813, whose exporters are those of 0.6.0. Nothing was mended afterwards, and no check was eased.

## New seeds

`tests/routers/survey.rs` ran each of its usual checks once on seeds 130,000,000 to 130,019,999. The worlds were judged without [two excuses](known-issues-since-0.5.0.md#the-last-changed-tests) that had no twin.
**Eleven of 120,000 runs failed, so the goal of none is missed.** All eleven are behind sFlow, which about a third of the runs have.

| check | failed | seeds, less 130,000,000 |
| --- | --- | --- |
| 0.75 times a limit is blocked | 1 | 13367 has a stall, a step ahead and a leap of other traffic. |
| 0.9 times is blocked | 0 | |
| two seconds are missed | 1 | 6357 begins just after a queue, at a worth of 20. |
| a burst is missed, but for those that an IPFIX step stretches | 2 | 5393 has no fault, but other traffic pulses. 16806 is in the agent's first second. |
| a complete window is wrong | 0 | |
| worlds: 0.75 is blocked | 3 | 5629 is starved, 17492 drains a stall, and 13425 has two delays. |
| worlds: a complete window is wrong | 4 | 1091 and 12260 are starved. 11290 and 15906 have slow turns. |

None was traced. Each kind has a row in the README, and a test that is expected to fail.

## Seeds that had failed on earlier builds

Ten of 18 still fail, and only one of those had been listed. Each now has a test that is expected to fail.

| check | still fail | pass |
| --- | --- | --- |
| 0.9 times a limit is blocked | 90015718 | |
| two seconds are missed | 90007317, 17212 | 90003572, 90006318, 17873 |
| a burst is missed | 90015346 | |
| a complete window is wrong | 90019620, 7469 | |
| worlds | 90010860 and 14667 miss two seconds, and 6820 and 19831 have a wrong window. | 2578, 11862, 14769, and by a twin 90013516 and 90017661 |

## Pairs that lacked a twin

**A step back behind uneven scans.** `CHECKS=uneven_steps` plays IPFIX caches with timeouts of a second, scans up to 0.8 s late, and one step back of 0.35 to 1.5 s. Of the 500 seeds from 130,000,000, 0.75 times a limit crossed in 57.
For 50, a steady router sends the same datagrams and is owed that block. For seven no such router was found, and in all of those the victim's traffic is one flow. They are a known issue.

**An uptime that stands still as a path drains.** `frozen.rs` stalls an agent, and lets its backlog meet a queue of a second. After a stall of 4 s, its export equals a delayed flood of over twice the limit for two seconds, which is owed its block.
But all 18 stalls of 0.5 to 3 s were blocked too, and only those of 300 ms were not. Their twins have weaker or shorter bursts, in a disturbance. So the pair stands only for long stalls, and the rest is a known issue.

**NetFlow steps that cancel.** The pair for a step back had been widened from IPFIX to every flow exporter, with a twin for IPFIX alone. Versions 5 and 9 now have one too.

Simulator seed 1000001132, one of those that once failed, passed at 45e10e7a and fails since: an undisturbed window is partial for an sFlow agent's stall. It was not traced, and has moved from that list to the known issues.
