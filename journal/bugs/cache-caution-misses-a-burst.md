# A steady cache's short flood is missed

**Found by** the timed scripts, in [the final check](../final-check-0.7.0.md#scripts).

**How it shows.** Behind a faultless IPFIX cache that is scanned about once a second, one of sixteen short floods is missed in every run. It is 1.5 times a limit for one second. 0.6.0 blocked it, and so does the same cache in NetFlow v9.

**Cause.** It has not been traced. The [caution against unshown steps](../unshown-steps.md) is the likely cause.

**Fix.** None was tried.

**Test.** `routers/caution_costs_a_cache_no_flood` is expected to fail. It is timed, so CI did not show when it broke.
