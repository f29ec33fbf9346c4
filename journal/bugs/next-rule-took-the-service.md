# The rule after a withdrawal or an expired order took an innocent protocol

**Found by** two independent, model-run tests, of matches and of clients' records.

**How it showed.** A UDP flood outlasted an operator's order, and its next rule was `tcp; udp`, though the host's TCP was steady. After withdrawals, up to 23 of 900 new rules for ICMP floods took TCP too.

**Cause.** When a rule ends, a replica forgets its target's older traffic, so that the old flood supports no new proof. The choice of classes still took that time for known, so every class seemed to have risen from nothing.

**Fix.** A target's past is known only from the end of what was forgotten.

**Test.** `the_rule_after_an_order_or_a_withdrawal_spares_a_steady_service` in `crates/shard/alarm/tests/detection/matches.rs`.
