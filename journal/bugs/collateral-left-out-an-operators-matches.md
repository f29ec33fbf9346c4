# A rule's collateral left out an operator's matches

**Found by** an independent, model-run test of the screens.

**How it showed.** An operator added matches that hit 34% of the usual traffic, and the rule showed "Collateral 0.0%" under them.

**Cause.** The figure was that of the automatic matches alone.

**Fix.** It is null while the rule has an operator's matches.

**Test.** `a_rules_collateral_is_unknown_once_an_operator_has_added_matches` in `crates/control/rules/tests/lifecycle/fingerprints.rs`.
