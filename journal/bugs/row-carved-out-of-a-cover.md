# A row that was carved out of a cover had no filter for up to 2 s

**Found by** an independent, model-run test of the core.

**How it showed.** A reload gave some flooded hosts under a cover to another customer. The cover spared them as soon as the plan was committed, and their own rules came 0.4 to 1.3 s later.

**Cause.** A flood under a cover is proved again only every 2 s, and a new plan had only wide targets looked at again.

**Fix.** A proved flood is sent again as soon as a plan gives its target another row. Its filter follows that message, so a gap of a few milliseconds remains, which is within P1.

**Test.** `a_flood_that_has_no_rule_of_its_own_is_proved_again_as_soon_as_a_plan_gives_it_another_row`, which failed before, and `regressions/detect/row_carved_out_of_a_cover_lets_floods_through.py`, which looks every 20 ms and saw no gap in one run.
