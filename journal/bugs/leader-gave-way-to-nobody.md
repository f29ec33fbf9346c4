# A leader gave way though nobody could be elected

**Found by** an independent, model-run test of the fixes to leadership and to the ends of rules.

**How it showed.** With syncs of a second, a half-cut leader gave way, and no controller answered reads from then on, even after the cut.

**Cause.** The fix that lets such a leader give way asked only whether the others are connected and can write. A vote's sync outlasted each election.

**Fix.** A member whose last sync took as long as the shortest election does not offer to help succeed the leader. A disk that has turned slow since its last write is not noticed, and then no leader is elected, as after any leader's loss with such a disk. The README lists that.

**Test.** `regressions/history/leader_gives_way_to_nobody.py` was wrong before the fix. `leader_without_witnesses_stays_and_serves_reads_if_a_disk_is_too_slow_for_an_election` was written with it.
