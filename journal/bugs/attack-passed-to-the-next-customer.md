# A past attack passed to the prefix's next customer

An independent, model-run test of everyday upkeep found it. acme's /24 went to bolt while a rule stood on it. acme then had no attack, and bolt had a report with acme's traffic.

**Cause.** A rule in force takes its new owner, and the recorder wrote that name over the whole record.

**Fix.** A record's customer never changes. When the plan gives the target to another, the record ends at that plan's first second, and a second record begins, without the first flood's ports and sources. Of two ends, the earlier stands, so a controller that tells the ledger's history again after a restart cannot undo this.

Ending the rule was ruled out, since a rename looks the same and would open the edges in mid-flood. Merely closing the record would have lost the rest of such a flood.

**Test.** `each_owner_of_a_target_keeps_what_it_got_through_a_restart` in crates/control/attacks/src/tests/late.rs. With the split taken out, it had one record of both floods. The script is regressions/upkeep/attack_passes_to_the_next_customer.py.
