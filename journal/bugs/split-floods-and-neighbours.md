# A wide filter's hidden drops may be an inner host's, or its neighbours'

**Found by** an independent, model-run test of the core.

**How it showed.** In two opposite ways. Neighbours' usual TCP under a /24's rule held an idle host's rule for 123 s. And under an operator's rule on the /24, a host's rule ended at 1.5 times its limit, half of which each filter dropped.

**Cause.** An edge has one counter for the wide filter. So that a split flood keeps its rule, all of an automatic wide rule's hidden drops count for each rule inside it. An operator's rule is left out of that.

**Still open.** The host's traffic and its neighbours' send the same reports, so one of the two promises must give. Under an automatic rule the host's rule is held, which is the safe side, and ends 60 s after the wide one. An operator's rule may stand for good, and counting it would hold the host's rule for good too. What passes when that ends is under the limit.

**Test.** `regressions/rules/neighbours_hold_idle_hosts_rule.py` and `regressions/rules/operators_wide_rule_splits_a_flood.py` are expected to be wrong.
