# A site that had missed a reload got innocent traffic blocked when it returned

**Found by** an independent, model-run test of the core.

**How it showed.** A replica, a collector and a controller were cut off while a reload raised a host's limit tenfold. When the cut healed, that host was blocked at a quarter of its limit. If the reload had carved out a new customer's row, that customer's usual traffic got the whole row around it blocked. Version 0.4.0 did the same.

**Cause.** A proof was compared with the plan in force only as it arrived, and the site's controller then had the old plan too. The flood waited, and was sent once that controller had caught up. The comparison also looked only at the limits, and not at the rows inside the target.

**Fix.** The comparison is a part of every judgement of a flood, and includes the rows inside its target. Until its filter has been sent, a flood is dated by its newest proof.

**Test.** `a_proof_that_waits_is_dropped_when_its_controller_learns_of_a_plan_that_was_in_force` and `a_wide_proof_is_outdated_by_a_new_row_inside_its_target`, which failed before, and `returning_site_blocks_by_old_limit.py` and `returning_site_blocks_row_for_new_customers_traffic.py` in `regressions/history/`.
