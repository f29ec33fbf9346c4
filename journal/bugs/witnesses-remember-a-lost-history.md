# After a restore, one dead controller and one restart stopped all commits

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The controllers were restored while the replicas ran on. Later one controller died and another restarted on its own disk, and there was no leader.

**Cause.** Witnesses only ever raise a mark, so they kept those of the abandoned history, which no restored disk could cover.

**Fix.** A starting member raises its ballot to the highest that its witnesses hold, so the next leader's entries cover the old marks.

**Test.** `witnesses_that_ran_through_a_restore_vouch_for_the_restored_members` in `crates/control/consensus/tests/group/rejoining.rs`. The script is `regressions/ops/restored_controller_cannot_vote_again.py`.
