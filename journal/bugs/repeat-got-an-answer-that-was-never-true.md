# A repeated request got an answer that was never true

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A repeated drain gave a later end than was committed. A repeated sync said that it had removed a customer who was still in force.

**Cause.** Those parts of the answer were worked out from the later try.

**Fix.** The stored outcome of a drain has its nodes and end. A repeated change of plan gets its differences from the plans on record, or a 404 if their files are gone. A repeated end of a drain is refused while a later drain of that target is in force.

**Test.** `regressions/api/repeat_gets_an_answer_that_was_never_true.py`, which does not repeat the end of a drain.
