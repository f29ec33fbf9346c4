# A rule leaves part of a mixed flood after a missed sFlow turn

Found by an independent, model-run test of the fixes to detection. An agent missed one turn of 500 ms near the start of floods of UDP and ICMP, at a worth of 20. In three runs, 5, 8 and 9 of 50 rules took one protocol and left 1.5 times the limit. None does in 0.4.0.

**Likely cause.** The fix in [turn-passed-for-a-rise.md](turn-passed-for-a-rise.md) spreads the flood's first turn to before its onset. Doubted samples count only as the past, so the second protocol does not seem to have doubled.

**Fix.** None. The bug is open.

**Test.** The script `missed_turn_leaves_a_vector` is expected to fail.
