# An attack was recorded for the wrong owner of its target

**Found by** an independent, model-run test of answers and reports, and one of rules' ends.

**How it showed.** Behind a flow cache, a flood that was exported after its /24 had changed hands was recorded for the new owner, with its sources. A controller that was paused across a hand-over put the new owner's flood into the old owner's record, at all three controllers. A test of the core found that some records ended before they began, and that two reloads in one second gave two records one id.

**Cause.** The recorder took the owner from the newest plan at the moment that it heard of the rule. That plan might be later than the flood, or not yet in force.

**Fix.** A second belongs to the owner in the plan of that second. The recorder is given the owners from the proof to now, and derives the same records from them whenever it hears. If the plans of the proof are forgotten, which takes five minutes and a reload, it saves nothing until another controller has said whose record it is.

**Test.** `a_flood_that_is_exported_after_its_target_has_changed_hands_is_the_earlier_owners` and `a_controller_that_hears_of_a_rule_after_its_target_has_changed_hands_keeps_the_owners_apart` failed with their parts of the fix taken out. `regressions/api/late_flood_goes_to_the_next_customer.py` and `old_owners_record_gets_the_next_owners_flood.py` are right, and so are `record_ends_before_it_begins.py` and `two_quick_reloads_share_a_record_id.py` in `regressions/history/`.

**What failed on the way.** Dating the earlier owner's record by its flood looked simpler. But a record's key is its detection, and a restart after the plans are forgotten would then have made a second record. So such a record ends before its detection on disk, and the API shows the later of the two times. The soak then found that a paused controller could hand a record over before it heard that the rule had ended. The end now applies to the earlier owner too, and searches leave out the record that never began (`a_controller_that_hears_of_a_new_owner_before_an_earlier_end_leaves_that_owner_no_record`, seen to fail first).
