# An edge with an empty disk took no filter while no controller could vote

**Found by** the project's own simulator, in seeds 33001948 and 44000093. It is open.

**How it showed.** All three controllers restarted, and one was cut off, so the other two could not vote. They proved floods and could send provisional filters. The only enforcer had lost its disk meanwhile, and a flood of 14 s was never blocked there.

**Cause.** An enforcer starts only once it has a plan, from a controller or from its own disk. A controller hands out plans only once it has caught up, because its disk may be an old copy. So the enforcer waits for the first leader.

**What failed.** The best informed controller was made to hand out the plans on its disk. The empty edge then started and took its filters, even though an operator had paused blocking while that controller was away. Only the edge's own memory of later rule sets refuses such a filter, and it goes with the disk. The change also broke `one_replicas_word_gives_a_controller_no_plan`, and was dropped.

**Why it is open.** A safe fix needs the replicas to vouch for the newest plan and rule set before an empty edge takes a filter, which is a new protocol. Until then the doubt costs time, and causes no false block.

**Tests.** `known_issue_an_edge_with_an_empty_disk_...` in `crates/testing/simulator/src/staged.rs`. Its flood is blocked only when the third controller returns. The same faults with the enforcer's disk intact pass, in `a_majority_of_controllers_that_cannot_vote_blocks_at_an_edge_that_has_restarted`. `an_edge_with_an_empty_disk_takes_no_filter_from_a_controller_that_missed_a_pause` in crates/control/controller fails with the dropped change.

In seed 44000093, two floods were missed in the same way after an outage of all three controllers. With all its other faults kept and the enforcer's disk intact, it passes. It has a second pair of tests in the same file.
