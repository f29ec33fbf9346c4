# Five faults that came with the fixes to the ends of rules

**Found by** an independent, model-run test of those fixes. Version 0.4.0 is right in each. Each has a later entry with its outcome, and their scripts are in `regressions/rules/`. The causes come from reading.

| script | what happens | cause | why the earlier fix stays |
| --- | --- | --- | --- |
| `rule_inside_a_cover_splits_a_flood` | A cover and a host's rule inside it both end in mid-flood. | Each drops a part of the host's traffic, and nothing adds the two. | Before, one host's flood took a protocol from the whole cover. |
| `usual_tcp_holds_rule_with_syn_limit` | Ordinary TCP holds a rule for 30 minutes. | Edges do not count by kind, so hidden drops could all be SYNs. | Before, the rule ended during a hidden SYN flood. |
| `usual_traffic_through_a_cache_holds_rule` | A rule ends a timeout late. | A router's share is its peak of all the target's traffic, and not of the flood. | Before, rules ended in mid-flood behind flow caches. |
| `late_commit_lets_unrelated_cache_hold_rule` | The same, after the leader's death. | The rule comes too late for the collector to name the flood's routers. | The same. |
| `unrelated_flow_cache_holds_an_alert` | An alert ends a timeout late. | Nothing names an alert's routers, so it waits for the slowest. | Before, alerts ended in mid-flood. |
