# A lasting flood after an agent's pulses was blocked late

**Found by** an independent, model-run test of the fix for [an agent's many short pauses](short-pauses-add-up.md).

**How it showed.** After 30 s of pulses behind a faultless sFlow agent, twice a limit was blocked after 13 s. In 0.6.0 it takes 0.6 s.

**Cause.** The pulses passed for pauses, and the flood for the backlog that the agent then owed.

**Fix.** A queue speeds up all of its destinations. One that is [faster by itself](../arrears.md#a-host-that-is-faster-by-itself) is doubted for only 2 s. Weak floods after slow pulses, and floods beside other hosts that rise too, [still wait](../who-speeds-up.md).

**Cost.** A starved agent's only host is blocked again if its backlog takes over 2 s to leave, in 28 of 300 seeded runs. A host with up to 95% of the agent's traffic lost nothing.

**Tests.** `a_lasting_flood_that_comes_straight_out_of_pulses_is_blocked_within_three_seconds`, and the floods at twice a limit in `routers/pulses_hide_a_lasting_flood`.
