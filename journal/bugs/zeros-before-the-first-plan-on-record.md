# After an upgrade, minutes from before a customer was added were zeros

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A customer was added under 0.3.0. After the upgrade, an earlier minute was a complete zero for it, which lowered its mean and its 95th percentile.

**Cause.** Minutes from before the first plan on record were judged by that plan. A snapshot of 0.3.0 has no earlier ones.

**Fix.** A customer's idle minutes from before that plan are gaps.

**Cost.** True zeros from before the last reload under 0.3.0 are gaps too, since nothing tells the two apart.

**Test.** `the_first_plan_on_record_says_nothing_of_earlier_minutes` in `crates/front/api/src/routes/plans/owned.rs`. The script is `regressions/ops/upgrade_shows_zeros_before_a_customer_was_added.py`.
