# Each of a total's rules took the kinds of all the others

**Found by** an independent model-run test of totals.

**How it showed.** Three hosts were flooded at once, with SYNs, UDP and ICMP. Every rule took all three, so the first host lost its QUIC, for 5 of 6 customers.

**Cause.** The classes were chosen once, for the whole customer.

**Fix.** Once the targets are picked, each keeps the kinds that have risen there. It keeps another only if that saves another pick, since the fewest targets are promised. A target whose rise has under twelve samples keeps all.

**Cost.** A vector that moves from one picked target to another must be picked again. The traffic is read once more for each round of picks.

**Tests.** `each_of_a_totals_rules_takes_only_the_kinds_that_have_risen_at_its_target`, and for the opposite fault `a_kind_that_has_not_risen_is_still_taken_if_the_total_needs_it`.
