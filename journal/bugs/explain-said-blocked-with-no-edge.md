# `explain` said "blocked" while no edge had the rule

**Found by** an independent, model-run test of the answers.

**How it showed.** The only edge's GoBGP was down, and `explain` had `blocked: true` for a pending rule. For a UDP flood that a /24's rule stopped, it named only the host's rule on ICMP.

**Cause.** It went by the narrowest rule in force, whatever that matched and whichever edges had it.

**Fix.** `blocked` needs an edge in reach that carries a rule. Otherwise the verdict is "not yet blocked", or "perhaps blocked" if an edge is out of reach. It names every rule, what that matches, and how many edges lack it.

**Test.** `explain_names_every_rule` in `crates/front/floodwall/tests/answers.rs`, and `regressions/api/explain_says_blocked_with_no_edge.py`.
