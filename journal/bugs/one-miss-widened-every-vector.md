# One missed vector widened all the others

An independent model-run test of the fixes to matches found this. Widening by the edges' counters caused it, and no release has it.

Only a rule's UDP match missed, and the rule took all TCP as well. A miss named no classes, so all of the rule's were widened. It now names the fewest that account for it.

The tests are `only_the_vector_that_is_missed_is_widened` and the script `matches/one_missed_vector_widens_all`.
