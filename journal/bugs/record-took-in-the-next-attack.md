# An ended attack's record took in the next one on its target

**Found by** an independent, model-run test of the core under faults.

**How it showed.** A follower was cut off while a rule ended and a new flood began. The first record got ten times its true peak, on every controller and for good.

**Cause.** The follower's ledger still had the old rule, so it saved the new flood there. Records merge by the larger figure, and nothing is taken back.

**Fix.** A controller saves only after it has confirmed that its ledger is current. When it hears of an end, it cuts the unsaved seconds there. If it ran well past the end, its running sums fall back to what was saved. The cost: with no leader, records stay in memory, so searches lag and a restart then leaves a gap.

**Test.** `a_controller_that_hears_late_of_an_end_keeps_nothing_of_the_targets_next_flood` covers the cut, and failed without it. Only `regressions/history/record_takes_in_the_next_attack.py`, which is right, covers the wait. A later test found that a follower which was cut off from the leader alone still gave its unsaved figures to the other follower. It now does so only while its ledger is current, which `one_cut_link_shows_next_attack_in_ended_record.py` there shows, and no Rust test.

**What failed on the way.** Discarding any copy that ran past the end looked simpler. But an end is dated when it is proposed, so after a slow commit every copy would have been discarded.
