# One rule that an edge lacked hid the misses of all the others

A model-run test that causes every alert on real processes found this. No release widened by counters.

An IPv6 rule stayed `pending` at an edge with only IPv4 FlowSpec. An IPv4 rule that dropped nothing was then neither widened nor reported. The export and the drops of every rule were also added, so usual traffic over half a limit could hold one.

An edge's report said only whether it had every filter. It now names up to 256 that it lacks, and the doubt falls on those and the rules that nest with them.

The tests are `a_filter_that_an_edge_lacks_casts_no_doubt_on_the_counters_of_others` and the script `alerts/floods_that_pass`.
