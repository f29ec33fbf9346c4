# A UDP flood's rule takes the host's own pulsing TCP

Found by an independent, model-run test of the fixes to detection. Hosts behind a prompt sFlow agent got their own TCP in 50 ms of each second. With a UDP flood at four times the limit, 5 or 6 of 50 rules took TCP, against 10 in 0.4.0. With `--own=0.35 --times=2.2`, 8 did, against none in 0.4.0.

**Likely cause.** A pulse inside a flood's short span looks like a rise. The new part comes from the fix in [turn-passed-for-a-rise.md](turn-passed-for-a-rise.md), which takes one target's pulses for its agent's turns.

**Fix.** None. The bug is open.

**Test.** The script `pulsing_tcp_is_taken` is expected to fail.
