# A script of 0.8 s banned the fortieth victim after 32 s

**Found by** an independent, model-run test of everyday upkeep.

**How it showed.** Forty hosts were flooded at once. A slower script banned them all within two seconds.

**Cause.** Each call was waited for up to a second, however many were queued behind it.

**Fix.** Once any call has waited a second, all that are due begin.

**Test.** `no_ban_waits_much_over_a_second_for_others` in `crates/control/hooks/src/bans/tests.rs`. The script is `regressions/upkeep/quick_fastnetmon_script_bans_late.py`.
