# A slow commit gave a customer's total a rule too many

**Found by** the final check of 0.8.0, and traced by a model-run tester.

**How it showed.** With syncs of 700 ms, all 24 customers had four hosts blocked where three were enough. Restarts of controllers did the same.

**Cause.** Edges keep the union of all picks. Replicas took turns of 250 ms, and learned of each other's picks only as rules. The controllers' guard let one pick stand in for another only at a like load, and a first proof's load is of a second that is only partly flooded.

**Fix.** Replicas tell each other their picks, and any pick of the last 10 s ranks first while it is flooded. That adds one message to the wire protocol. The controllers' guard stays, for siblings that cannot hear each other.

**Test.** In `regressions/matches`: `slow_commit_adds_up_a_totals_picks`, `controllers_forget_a_totals_provisional_picks` and `restarted_controllers_add_up_a_totals_picks`.
