# After a restore, minutes without a customer became that customer's complete zeros

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A customer was removed by mistake, and the controllers were restored from a backup. The minutes in between, which had been gaps, now said complete, with no packets. With no backup at all, every customer counted as present for ever.

**Cause.** Only the controllers noted when a row was in the file. A restore sets that back, while the replicas' minutes stay.

**Fix.** Each minute notes a hash of the rows that it was counted with. The controller works out the same hash for each set of rows in its own notes. An idle minute is a zero only if its rows are such a set, and that set had the customer.

Controllers that began with no backup also note the minute of their first plan, and idle minutes before it are gaps. That covers those of earlier releases, and `nothing_is_known_of_the_minutes_before_the_first_plan` checks it.

**Cost.** An idle minute is a gap for every customer if its set of rows was lost with the controllers, even for one that was in the set. Minutes of 0.3.0 and 0.4.0 have no hash, and are judged as before.

**What was rejected.** Marking the time since the backup as unknown needs a controller to know that it was restored, which it cannot.

**Test.** `a_restored_state_vouches_for_the_rows_of_its_own_plans_and_not_for_those_of_later_ones` in crates/control/controller/src/tenure.rs, and `regressions/ops/restore_turns_gaps_into_complete_zeros.py`.
