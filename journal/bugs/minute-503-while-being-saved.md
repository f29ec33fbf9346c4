# A minute was a 503 while it was being saved

**Found by** an independent, model-run test of the project's history, from a limit in the journal.

**How it showed.** With one replica dead and syncs of 0.2 s, a few requests for the newest minute were refused.

**Cause.** Between two votes and the save, the absent replica may know the outcome. The controller waited only 0.3 s for that to pass.

**Fix.** It waits up to 5 s. The two votes are also synced at the same time now, and each voter learns the outcome by itself.

**Test.** `a_question_waits_for_a_minute_that_is_being_saved` in crates/shard/query, and `regressions/history/minute_503_while_being_saved.py`.
