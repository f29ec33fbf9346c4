# After a leader's restart, a FastNetMon `unban` overtook its `ban`

**Found by** an independent, model-run test of the edges.

**How it showed.** The leader was restarted during a slow `ban`. That host was left banned with no rule, and five others were banned and unbanned a second time.

**Cause.** A running call was remembered only in memory, and one position stood for all targets, so everything behind the slow call was repeated.

**Fix.** A FastNetMon script is no longer told of events. The ledger keeps each target's last call, noted before it begins and when it ends, and the leader calls the script wherever that differs from the rules. A call whose end nobody saw may still take effect, so the opposite call is repeated at doubling intervals for ten minutes. Each call costs two commits.

**Test.** `an_unban_that_a_former_leaders_ban_may_overtake_is_repeated_and_no_finished_call_is` in `crates/control/hooks/src/bans/tests.rs`. The script is `regressions/edges/fastnetmon_unban_overtakes_ban_after_restart.py`.

**What failed on the way.** Killing the script with its controller was the first idea. It does nothing for a leader that is paused or cut off.
