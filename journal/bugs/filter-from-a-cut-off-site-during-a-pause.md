# A controller that was just cut off can send a filter during a pause

**Found by** an independent, model-run test of detection. It is still open.

**How it showed.** A controller and an enforcer were cut off together. The enforcer got a filter 2.4 s after the majority had acknowledged a pause, and none after 8 s. The filter went about 3 s after the cut healed.

**Cause.** A controller sends provisional filters for three seconds after it last counted as in touch with a majority, so that a block waits for no election. Until it notices a cut, its site receives the same bytes whether or not the majority has committed a pause. The flood is a proved one, and no rule is committed for it.

**Why it stays.** No shorter time closes the gap, since a pause commits within milliseconds of a cut. Two other ways were thought through, and neither was built. A majority's answer before each filter would make every block wait for a round trip, and for a lost leader. Holding back the pause's answer for some seconds would leave the filter just as it is.

**Tests.** `known_issue_a_controller_that_was_just_cut_off_...` in `crates/control/controller/tests/cluster/pausing.rs` shows it. Two tests beside it show that no filter is sent after five seconds, and that the filter gets no rule and goes when the cut heals.
