# A reload that took effect said that nothing had changed

**Found by** an independent, model-run test of the operator's tools, once, in a rotation of keys.

**How it showed.** `reload` printed "Nothing changed", though its plan was new.

**Cause.** When an answer is lost, the command asks the next controller, which already has those files. A relay that loses one answer gave the same message. The first sighting was not repeated.

**Fix.** The command compares the answer's plan with the one that was in force when it began.

**Test.** `a_reload_whose_answer_was_lost_does_not_say_that_nothing_changed` in `crates/front/floodwall/tests/folders/`.
