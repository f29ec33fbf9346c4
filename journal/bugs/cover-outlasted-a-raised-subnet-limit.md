# A cover of subnets ended late after their limit was raised

An independent model-run test of covers found this.

The cover's count of quiet seconds began 7 s after the new limit was in force.

The subnets' proofs stayed until they were ten seconds old. A proved subnet is set aside when a cover's busiest hosts are read, so none was named, and all of the traffic counted against the host limit.

A proof now lapses as soon as its limit is raised and it cannot be renewed. The first guess was that the subnets travelled as totals, but sending sums instead changed nothing (75.6 s).

The test is the script `rules/cover_keeps_a_raised_subnet_limit`.
