# Innocent traffic through a flow cache held a rule for that cache's timeout

**Found by** an independent, model-run review of the changes to the ends of rules.

**How it showed.** A flood came through a prompt router. Another, with a timeout of 60 s, carried only the host's usual TCP, at 0.65 times its limit. The rule went after 122 s. A cover was held in the same way by its other hosts' traffic.

**Cause.** An open second was worth each awaited router's peak, which holds all of its traffic to the target. That was added to the same traffic, which had already arrived.

**Fix.** What a router has already brought of a second is taken off its peak (`aggregator/src/brought.rs`). That is known from every eighth second, which collectors describe in full, and is never taken to be more than the second's own traffic. So the seen and the awaited together are never under the router's peak.

**Test.** `what_a_flow_cache_has_already_brought_...` in `crates/shard/aggregator/tests/shard/awaited.rs`. `regressions/rules/usual_traffic_through_a_cache_holds_rule.py` now ends after 64 s.

**Not chosen.** Taking off the router's traffic from before the flood. A flood that comes in long records, or is slow to prove, is in those seconds already, and its share would have been zero.
