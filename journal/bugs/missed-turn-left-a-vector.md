# A rule leaves part of a mixed flood after a missed sFlow turn

Found by an independent, model-run test of the fixes to detection. An agent missed one turn of 500 ms near the start of floods of UDP and ICMP, at a worth of 20. In three runs, 5, 8 and 9 of 50 rules took one protocol and left 1.5 times the limit. None does in 0.4.0.

**Likely cause.** The fix in [turn-passed-for-a-rise.md](turn-passed-for-a-rise.md) spreads the flood's first turn to before its onset. Doubted samples count only as the past, so the second protocol does not seem to have doubled.

A later change to the collectors made it worse: 56615ea4, which keeps swings in an agent's traffic from blocking steady hosts. Now 20 to 23 of 50 floods are not stopped, and in four of six runs one of them got no rule. With that change alone undone, 4, 6 and 9 were not stopped.

**Fix.** None. The bug is open.

**What failed.** The figures are floods that were not stopped, out of 50, in each run.

| attempt | the script | with `--stall=0.3 --kinds=4` |
| --- | --- | --- |
| None | 20 to 23 | 15 |
| Count doubted turns when finding the onset | 18 | 14 |
| Find the onset before spreading, and move it to the start of its turn | 21, 21 | 14 |
| Count doubted turns as evidence in the choice of protocols | 0, 1, 2, 2 | 12 |
| The last two together | 4, 5 | 4 |

Counting doubted turns as evidence comes closest. But a turn is spread over a second at most, so a longer backlog could then pass for a rise of the host's own protocol. That risk was not tested.

**Test.** The script `missed_turn_leaves_a_vector` is expected to fail.
