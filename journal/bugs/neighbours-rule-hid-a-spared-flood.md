# One customer's rule hid the floods of another, whom it spares

**Found by** an independent, model-run test of nested rules.

**How it showed.** A /16 had a rule on UDP that spared a nested customer's /24. A second vector at twice the limit got past that customer's narrow host rules for 5 to 40 s.

**Cause.** Collectors marked a record by every rule around its host, and ignored the rules' `except`.

**Fix.** A rule has no say in the marks of a host that it spares.

**Test.** `a_rule_hides_no_flood_on_a_range_that_it_spares` in `crates/shard/alarm/tests/detection/unsure.rs`.
