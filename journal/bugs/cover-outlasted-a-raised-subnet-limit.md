# A cover of subnets ended late after their limit was raised

An independent model-run test of covers found this.

The cover's count of quiet seconds began 7 s after the new limit was in force.

A flooded subnet travels as totals until it has been under its limit for 7 s. A total names no host, so all of it counted against the host limit.

A wide target now goes back to sums as soon as a plan that raises its limit is committed, and must be proved again under that plan. A carpet that goes on costs those few seconds of sums.

The test is the script `rules/cover_keeps_a_raised_subnet_limit`.
