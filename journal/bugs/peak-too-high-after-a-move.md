# A row's peak was too high after it was spread over shards

**Found by** an independent, model-run test of the counts.

**How it showed.** Every second had 130 M packets, and `/peaks` gave 216 M.

**Cause.** The controller added each shard's peak over the whole range: the whole row's from before the move, and the pieces' from after it.

**Fix.** A minute notes the peaks of pieces for each of its plans, and they are added only within one minute and one plan.

That was still an upper end, until [pieces were added second by second](pieces-peak-in-different-seconds.md).

**Test.** `a_minute_comes_from_whichever_replica_has_it_and_pieces_add_up_only_under_one_plan` in crates/shard/query, and `regressions/counts/peak_too_high_after_a_move.py`.
