# One order with thousands of matches froze every controller, and a link's dry run stalled the collectors

**Found by** a model-run tester.

**How it showed.** An order with 10,000 sources stopped all blocking for 12 s, and again at each restart. A dry run for a link with 40,000 delayed other blocks by up to 5.8 s.

**Cause.** The limit of 32 was checked when the log was applied, after all pairs had been compared. A dry run sent its matches to the collectors with no check at all.

**Fix.** Every order, review and order for a link is refused at once if it lists over 32 matches. A longer list that is already in a log must keep its outcome, since 0.8.0 took one whose widest matches held the rest. So the ledger first finds the widest, with one pass for each, and gives up at the 33rd. The other requests were read for the same mistake. Their lists and texts have limits, or are checked against the plan first.

**Test.** `a_list_of_any_length_that_is_in_the_log_has_the_outcome_that_it_had_when_it_was_ordered`, `stress/order_with_many_matches_stops_all_blocking` and `stress/link_order_with_many_matches_stops_the_collector`.
