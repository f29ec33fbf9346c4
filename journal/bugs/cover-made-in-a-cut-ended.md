# A cover that was made during a cut ended in mid-flood

An independent, model-run test of edges, hooks and alerts found this.

An enforcer was cut off for 85 s, while its host rules gave way to covers. Both covers ended 2.3 s after it returned.

Its resent seconds named the replaced hosts, so the covers' seconds looked whole and quiet.

What an edge drops or hides for a target that has no rule now raises the upper bound of each overlapping rule which that edge had yet to hear of.

The test is `a_cover_is_held_by_what_a_cut_off_edge_dropped_or_hid_for_the_rules_that_it_replaced`.
