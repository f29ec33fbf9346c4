# A UDP flood's rule takes the host's own pulsing TCP

Found by an independent, model-run test of the fixes to detection. Hosts behind a prompt sFlow agent got their own TCP in 50 ms of each second. With a UDP flood at four times the limit, 5 or 6 of 50 rules took TCP, against 10 in 0.4.0. With `--own=0.35 --times=2.2`, 8 did, against none in 0.4.0.

**Likely cause.** A pulse inside a flood's short span looks like a rise. The new part comes from the fix in [turn-passed-for-a-rise.md](turn-passed-for-a-rise.md), which takes one target's pulses for its agent's turns.

**Fix.** None. The bug is open.

**What failed.** The figures are rules that took TCP, out of 50, in one run each.

| attempt | the script | with `--own=0.35 --times=2.2` |
| --- | --- | --- |
| None | 6 | 8 |
| Take the usual rate from the busiest half second, spread or not | 5 | 8 |
| Spread nothing if the target's samples run on for three bursts | 9 | 0 |
| Compare a flood of under half a second with the busiest earlier span of its own length | 6 | 10 |
| The last two together | 0 | 0 |

The last two together pass the ordinary tests of detection and fail `protocols::table`: 74 first filters are too narrow where 73 are allowed. They would also stop spreading the turns of an agent whose buffer a flood fills quickly, which could bring back the earlier bug. That risk was not tested.

**Test.** The script `pulsing_tcp_is_taken` is expected to fail.

[The new choice of a rule](../choosing-a-rule.md) ended that cause. The script then failed for [another](../sparing-the-usual.md), which is mended for pulses up to four seconds apart.
