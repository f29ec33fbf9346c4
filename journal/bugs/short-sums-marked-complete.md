# A controller whose sums of drops were short still called later seconds complete

**Found by** the project's own soak, on seed 3302, and by reading the code after [an earlier fix](dropped-total-short-after-outages-in-turn.md).

**How it showed.** A record that a target's next owner had inherited was short of drops and marked complete, beside a controller with a wrong clock. A record was also short and complete if each controller had missed other seconds.

**Cause.** Records merge to the largest of their running sums, and to all the seconds that any of them has complete. That is right only if a controller that calls a second complete has every earlier report in its sums. It did not after a gap of its own. Nor did it after hearing of a change of hands a second or more late, when the next owner's first drops had gone to the earlier owner's record.

The soak's record was not kept. A unit test shows the same result for a late change of hands, but that the wrong clock made it late is a guess.

**Fix.** A controller records a second's drops as complete only while its sums hold every report. Once they do not, it asks for the others' sums until it has some, and then goes on from that second. The seconds in between are complete only if another controller had them whole.

**Cost.** After an enforcer's outage, about three more seconds of a curve are lower bounds. A rule that begins before a new cluster's edge has reported has totals that stay lower bounds, though its later seconds are complete. An enforcer does not report the second in which it starts, and a controller cannot tell that from a lost report. `records_of_ended_and_lasting_attacks` waited for a known total of zero, and so failed in most runs. It now waits for a complete second with no drops in each record.

**Test.** `drops_that_each_controller_missed_a_part_of_are_whole_or_marked_though_they_never_confer` and `a_next_owners_record_is_not_complete_if_its_first_drops_went_to_the_earlier_owner`, which both failed before the fix.

**Still open.** A controller trusts the sums that it is given, though they may be short too. `known_issue_drops_are_whole_or_marked` shows that. Closing it takes a record that says up to which second its sums are whole, which is a new disk format. Drops that went to the earlier owner stay there, since running sums cannot be cut.
