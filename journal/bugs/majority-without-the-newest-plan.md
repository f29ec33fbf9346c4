# No flood was blocked while the only controller with the newest plan was down

**Found by** the project's own simulator, in about one seed of 675.

**How it showed.** One controller missed a reload, another lost its disk, and the third stopped. The first two were a majority that could not vote, and they sent no provisional filter until the third returned.

**Causes.** There were two. The replicas proved floods under a plan that the controller did not have, so it could not judge them. And a new plan raises the rule set's version, below which edges refuse every provisional filter.

**Fix.** The best informed controller of a majority with no leader fetches each later plan from the replicas, two of which must send the same bytes. It judges by those plans, and names them with its filters. An edge counts the rises of the version that no rule's end explains. It takes the filter if there are no more of them than the plans that were named, so a missed pause or withdrawal still forbids it.

**Rejected.** Applying the plan to the controller's own ledger gives the edge's version only if no rule has ended meanwhile, and hides what it has missed from the warrant. Taking the plan's addresses could strand restored controllers, since the replicas may hold a plan of the abandoned history. So only added members are admitted.

**What stays refused.** An edge that has restarted, or that hears of several such changes in one set, cannot tell them from a pause. It waits for a leader, as it does when the controller has missed a rule's end.

**Tests.** `a_majority_of_controllers_that_lacks_the_newest_plan_blocks` in `crates/testing/simulator/src/staged.rs`, which was expected to fail before, and `missed_plans.rs` in `crates/control/controller/tests/cluster`.

**What is still open** is shown by `known_issue_an_edge_that_has_restarted_...`.
