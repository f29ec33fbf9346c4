# A controller that died just after rejoining could not vote

**Found by** an independent, model-run test of the life of a rule.

**How it showed.** A follower was killed again before it had caught up. When the leader then died, the two intact controllers committed nothing.

**Cause.** The other controllers answered before its witnesses, so it took their log's end as its floor, and had that witnessed before its disk held it. In its next life the disk looked like an old copy.

**Fix.** A member prefers its witnesses, whose word makes its own disk its floor, and waits up to 600 ms for them. A start with no witness that can vouch takes that much longer. Having only the disk's mark witnessed would be unsafe, since a disk that really forgot could then be vouched for.

**Test.** `member_that_dies_before_it_has_caught_up_is_still_vouched_for` in `crates/control/consensus/tests/group/rejoining.rs`. The script is `regressions/rules/short_life_loses_vote.py`.

**What failed on the way.** The first version of the test passed without the fix, because its witnesses answered first and its disk took no time.
