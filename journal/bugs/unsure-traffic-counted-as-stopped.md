# Traffic that a match might hit counted as stopped

**Found by** independent, model-run tests of matches, and of real exporters.

**How it showed.** Behind hosts' rules with `udp fragment`, a carpet of large packets passed at twice its subnet's limit. So did a carpet behind an operator's match by length, two new vectors behind a host's own rule, and IPv6 fragments with no protocol. A second vector passed for good after a limit was lowered, or after an operator's order had ended.

**Cause.** A collector marked a record as passing only if every match surely missed it, and the exact sums left all other records out. That left only the follower to find a leak, and it renewed its allowances only when its matches changed.

**Fix.** A record passes unless a rule [surely stops it](../surely-stopped.md). A follower renews its allowances with each plan and each change of its rule.

**Tests.** Those in `crates/shard/alarm/tests/detection/unsure.rs`, and `regressions/matches/ipv6_fragments_with_no_protocol_pass.py`.
