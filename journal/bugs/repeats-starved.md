# A busy replica never repeated an unanswered proof

**Found by** an independent model-run review of the code. Controllers shed floods on the promise that they come again.

**Cause.** Repeats ran only when no other target was due.

**Fix.** They have a [share of the time](../shares-of-time.md).

**Test.** `an_unanswered_proof_is_repeated_while_other_targets_always_wait` in `crates/shard/alarm/tests/detection/turns.rs`.
