# A subnet's rule ended while it dropped a host's flood

**Found by** an independent, model-run test of the core.

**How it showed.** A /24 had a rule, blocking was paused, and the flood narrowed to one host at four times the /24's limit. The rule ended on quiet 48 s later, and nothing filtered the flood. Withdrawing the host's own rule did the same.

**Cause.** A reading left out every narrower flood that had been proved, on the assumption that a rule would follow.

**Fix.** A reading also gives `with_unruled`, which in the classes that the rule matches leaves out only what narrower rules in force take. Quiet seconds are counted by that. Putting the flood into `seen` was rejected, since a slow commit of a host's rule could then step its subnet's rule up to a blackhole. The cost is a field in the protocol, and two more passes over the logs of a ruled target that holds such a flood.

**Test.** `a_flood_is_read_with_a_wider_rule_only_if` in the detector, `a_flood_that_has_no_rule_is_read_with` in the aggregator, and `a_flood_that_has_no_rule_of_its_own_holds` in the rules. `regressions/rules/unruled_host_ends_subnets_rule.py` is right, with `--withdrawn` too.
