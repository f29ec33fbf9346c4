# A rate that was changed, changed back and changed again was not believed

**Found by** an independent, model-run test of routers and their export. 400,000 packets read as 100,000, with no block.

**Cause.** The pattern passed for two routers that cannot be told apart, so the lower rate was used.

**Fix.** Two routers interrupt one another. If both of the last two rates had been announced three times in a row, the changes are an operator's.

**Test.** `a_rate_that_is_changed_and_changed_back_and_changed_again_is_believed` in `crates/collect/exporters/tests/routers/oddities.rs`.
