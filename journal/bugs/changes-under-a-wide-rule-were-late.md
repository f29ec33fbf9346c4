# Changes of rows under a wide rule were late or failed

**Found by** a model-run tester.

**How it showed.** A /32 with 100,000 inner rows had a rule, and ten customers a second joined inside it. On three cores, up to 26 of 400 changes got a 503, and the slowest took 11.5 s.

**Cause.** The tester blamed the list of spared ranges. A profile of the leader showed the rule's seniority instead: each plan cut the target into all of its pieces twice, on the thread that applies the log.

**Fix.** It goes through only the parts of the target whose spared ranges differ. On a busy machine, failed changes fell from 80 of 400 to none, and the slowest from 13.1 to 8.0 s, in one run each. The whole filter is still sent and checked again for each plan, and other customers' blocks took up to 2.9 s in that run.

**Test.** `the_offcuts_are_those_that_a_pass_over_every_piece_gives`, and `regressions/rows/rows_changing_under_a_wide_rule_are_late.py`.
