# An edge with an empty disk took no filter while no controller could vote

**Found by** the project's own simulator, in seeds 33001948 and 44000093. It is open.

**How it showed.** All three controllers restarted, and one was cut off, so the other two could not vote. They proved floods and could send provisional filters. The only enforcer had lost its disk meanwhile, and a flood of 14 s was never blocked there.

**Cause.** An enforcer starts only once it has a plan, from a controller or from its own disk. A controller hands out plans only once it has caught up, because its disk may be an old copy. So the enforcer waits for the first leader.

**Why it is open.** No fix was tried, since it was found in the last half hour before the release's tests. Offering the plan of an unproved disk to nodes that have none could give an edge old never-block addresses, or admit revoked keys. That needs more testing than there was time for.

**Tests.** `known_issue_an_edge_with_an_empty_disk_...` in `crates/simulator/src/staged.rs`. Its flood is blocked only when the third controller returns. The same faults with the enforcer's disk intact pass, in `a_majority_of_controllers_that_cannot_vote_blocks_at_an_edge_that_has_restarted`.

In seed 44000093, two floods were missed in the same way after an outage of all three controllers. With all its other faults kept and the enforcer's disk intact, it passes. It has a second pair of tests in the same file.
