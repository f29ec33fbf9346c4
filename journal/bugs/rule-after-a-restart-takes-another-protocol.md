# A rule takes another protocol after nearly every node restarts

**Found by** the seeded simulator, in [the final check](../final-check-0.7.0.md#seeds).

**How it shows.** In seed 870272, nine nodes restart 0.4 s into a SYN flood on a /24, and its rule also matches UDP.

**Cause.** The seed was not traced. By the code, the collectors had lost the target's past, and the replicas the windows that stood in for it, so no class could be shown to be old.

**Fix.** Collectors save [the profile](../usual-traffic.md).

**Tests.** The seed passes, though any change to timing could make it. `a_flood_under_the_limit_by_itself_is_told_by_the_profile_from_before_a_restart` stages the cause, and `on_empty_disks_the_two_are_alike_and_tcp_is_spared` is its control.
