# Filter, divert, blackhole

A filter is enough until a flood fills the links in front of it. Then an operator diverts the target to a scrubbing centre, and past that centre's capacity
blackholes it. Version 0.3.0 could only blackhole every rule of a row, and showed such a rule as its narrow filter.

## Where the step is decided

Each enforcer could step by its own drops, with no commit. But an edge sees only its share of a flood, edges would disagree, and neither the API nor a hook would know.
So the leader steps the rule, from the readings and drops that it already has for counting quiet seconds, and the step is committed and carried in the filter. A rule starts
at its row's first step, so the first filter waits for none of this. A row with `blackhole = yes` and no size is still blackholed ahead of the commit.

Both stored flags kept their bytes. A filter's `blackhole` became the first two variants of `Mitigation`, and a row's steps hide behind a third value of its `alert_only` byte.

## Saying "blackhole" only when it is true

The first plan was to show a rule as a blackhole whenever its row accepts one. That is false in a cluster whose edges are nftables or FlowSpec alone. Putting the edges' settings in
the plan would have made every upgraded cluster lose its blackholes until a reload. Marking a rule once an edge confirms its route would have told hooks "udp" at the start and "blackhole" afterwards.
So each edge reports what it can do, the leader commits the union, and rules take only those steps. An edge that has not been heard is assumed to do what was last committed.

## Up on proof, down on a bound

A blackhole takes the customer off the air, so a step up counts only traffic that the rule matches, or that edges dropped, for three seconds in a row. One or two seconds can be a backlog
or a late report. A cover is never blackholed by size, since its size adds up its floods and the innocent addresses between them. So a blackholed rule that a
cover replaces goes back to a filter. Keeping such rules out of covers was not built: it would leave new floods without a rule when the budget is short.

A stronger step often hides its flood, so "smaller now" can mean "working". A step down therefore needs 30 seconds whose upper bound is under 80% of the size, with missing records and silent edges valued
as for a quiet second. An announced diversion counts as hiding its flood unless the operator says otherwise. If the flood stays hidden, the long hold lifts the filter, and the rule comes back at its first step.
The 3 s, 30 s and 80% are judgements and were not tuned. A flood that stays hidden from its first filter on never steps up, because its size is never known.

A redirect takes all of the target's traffic and replaces the filter. Redirecting only the matched classes would have kept the same routes, but a scrubber that sees SYNs without their ACKs cannot
complete a handshake. A redirected rule keeps its places in the budget, so that stepping down always fits.

## Measured

`experiments/escalation.py` starts 999 floods at once on a cluster with 200,000 rows. Two thirds then grow to a diversion or a blackhole, and shrink again. The times run from the change in the
export until BIRD has the last route. It was a development build on a shared 32-core machine, with one run each.

| | no fault | with faults |
| --- | --- | --- |
| first filters | 0.5 s | 0.6 s |
| step up | 5.6 s | 5.5 s, with the leader and an aggregator killed 4 s in |
| routes back after GoBGP and the enforcer are killed | | 3.8 s from their restart |
| step down | 37.0 s | 37.4 s, with those two nodes still dead |

BIRD never had a stronger step than a flood called for, and every rule kept its id. Outside GoBGP's restart, no flood was without a route. Of a step up's 5.6 s, three are the rule
itself, and the rest is the first part of a second and the wait for the last reading.
