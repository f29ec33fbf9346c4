# A narrow rule hid floods that it did not match

Found twice, by independent, model-run tests of the rules and of detection. An operator's ICMP rule on a /25 hid a UDP carpet there. Thirty hosts' rules for NTP hid a TCP carpet on the same hosts for a minute.

**Cause.** All traffic under a rule was left out of wider targets, whatever the rule matched. So were the signs of a proved host.

**Fix.** Only the classes that a rule matches, or that an unanswered crossing names, are set aside (`aside.rs`). Signs have no class, so all of them now count towards wider targets.
A subnet's blocked traffic no longer goes as totals while a narrower range inside it has a rule, since a total cannot be parted.

**Cost.** A large flood that does not go as totals, because it has no rule or a router exports twice, keeps its subnet or row watched.

**Tests.** `width::a_narrow_rule_hides_only_what_it_matches` failed before. `narrow_rule_hides_carpet` and `host_rules_hide_next_carpet` now block in 0.4 and 0.3 s on real processes.
