# A flood of a dozen flows cost its whole protocol

**Found by** an independent, model-run test of real exporters.

**How it showed.** Behind softflowd, 8 of 40 hosts got the rule `udp`, though the flood's ports differed from the service's.

**Cause.** A cache's first records are over a second old, so the first choice had to be sure, and the noise of the service's own few specimens made that impossible. Later, three flows that were never drawn were feared, each as large as those seen, though the same twelve came in every export.

**Fix.** Beside a first match on single values, traffic that has not risen counts as it usually is. Flows that have been exported twice stand for no unseen ones. With only the second change, 4 of 32 hosts still lost their service, and with both none did.

**Tests.** `regressions/matches/few_flows_cost_the_whole_service.py`.
