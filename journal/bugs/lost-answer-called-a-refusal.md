# A change whose answer was lost was reported as refused

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `token add`, `token revoke` and `customer remove` made their change, and exited as if it had been refused.

**Cause.** The command repeated the request at the next controller, which refused it because of the first.

**Fix.** After a lost answer, a 404 or 409 exits 3 and says that the change may have been made.

**Test.** `a_change_whose_answer_is_lost_is_not_reported_as_refused` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/ops/lost_answer_reported_as_refusal.py` is right now.
