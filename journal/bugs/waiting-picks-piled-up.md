# A total's waiting picks piled up

**Found by** an independent model-run test of matches and totals.

**How it showed.** After a pause or an outage, a customer got rules on each /24 that a host flood had visited, one of them 23 s after its traffic had ended.

**Cause.** After about five seconds, a picked host's traffic was folded into its subnet's past, where it could not be set aside and was picked again. A pick with no traffic was also renewed for as long as the total was flooded.

**Fix.** A pick keeps a past of its own. It is renewed only while it keeps half of its traffic, or the total needs it.

**Cost.** None was seen.

**Tests.** `picks_that_wait_for_their_rules_get_no_wider_and_lapse_with_their_floods`, and for the opposite fault `a_waiting_pick_whose_flood_shrinks_stands_while_the_total_needs_it`.
