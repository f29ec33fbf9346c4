# Two controllers that returned from a power cut blocked no new flood

**Found by** model-run load tests on ten machines.

**How it showed.** With 1,000 rules in force, all 495 new floods passed until the third controller returned. On one machine, with 1,600 rules and a plan of 500 edges, none of ten new floods had a filter after 30 s. With 800 rules they took 2.1 s.

**Cause.** A controller that may not vote restates each rule whose flood goes on. Only so many provisional filters may go in a second, and restatements had no flood to sort by, so they came first and took them all. Renewed filters of large floods also went ahead of a new small one.

**Fix.** Each unsent filter says [why it is to be sent](../urgent-work-at-the-controllers.md#filters). Those that stop a flood go first, and the repeated ones go in the order in which they came. The ten floods now take 0.9 s.

**Test.** `a_new_flood_and_a_widening_go_ahead_of_restated_rules_and_every_rule_has_its_turn`, `a_new_flood_goes_ahead_of_the_renewed_filters_of_large_ones`, and `stress/two_controllers_back_from_a_power_cut_block_nothing`.
