# A dismissed filter came back as a rule

**Found by** the project's own simulator, in seed 33005612. It is open.

**How it showed.** A burst of one second got a filter while nothing could be committed. The filter left its edge 34 s later, came back after 20 ms under the same id, and then stood as a rule. No flood passed in the gap.

**Cause.** Each controller judges an orphan by what it has heard itself. The leader had run throughout, knew that neither edge had dropped anything, and dismissed the filter. The other two had restarted and had not heard the second enforcer, so for them it might have been dropping the flood (`may_be_dropped_unheard`). They adopted the filter and sent it again, with a fresh warrant. This account comes from the log and from reading the code.

**Why it is open.** No fix was tried. Letting only the leader adopt an orphan would end the disagreement, but a follower can also be the one that knows better, and a wrong dismissal lets a flood back in. The present error keeps a block for a minute too long.

**Test.** `known_issue_a_filter_that_the_leader_dismisses_...` in `crates/testing/simulator/src/staged.rs`, which needs three of the seed's faults.
