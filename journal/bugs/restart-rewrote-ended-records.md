# A controller's restart rewrote the records of ended attacks

Found by an independent, model-run test of the operator's tools.

After two reloads over five minutes apart, a restart gave an ended attack to the prefix's next customer. In another run it
raised a peak from 300,000 to 2,142,000 pps with the customer's own traffic.

**Cause.** At each start the recorder is told of every rule in the ledger's history. Once a rule's plan was forgotten, the
oldest one that was kept stood in for it. The result was dated at the restart, so its owner won the merge, as larger figures do.

**Fix.** Without the plan of its time, a proof counts only in the kinds whose limit was crossed, which is never more than was
saved. An owner that has to be guessed is saved without a date, so any other copy wins. No change of hands is made up for a
rule that has ended.

**Cost.** If no controller has a record of such an attack, its owner is still a guess, and its peak is a lower bound.

**Tests.** `a_guessed_owner_yields_to_a_saved_one`, `a_controller_that_was_down_until_after_the_end`,
`regressions/ops/restart_gives_past_attack_to_next_customer.py` and `regressions/ops/restart_rewrites_a_past_attacks_peak.py`.
