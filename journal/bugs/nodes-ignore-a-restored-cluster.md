# Nodes ignored a restored cluster's rules and plans

**Found by** two independent, model-run tests, one of the operator's tools and one of the life of a rule.

**How it showed.** After the manual's whole restore, an enforcer that kept its folder took no rule any more, and kept the
filters of rules that no longer existed. Replicas that ran through a restore went on believing in a lost rule, so that flood was
never blocked again, and later rules never ended.

**Cause.** Nodes compared rule sets and plans by number alone, and a restore gives numbers out again. The leader went on from a
higher number only if an edge reported that number as *installed*. A real edge that holds filters installs nothing until a
controller confirms its set, so each side waited for the other. Replicas and collectors reported nothing.

**Fix.** Every node now reports its *floor*: the lowest versions that it would take. A leader that is below a floor goes on from
above it. A controller's changes count only once the node has taken a whole set over the same connection, since a connection never
outlasts a history, and a whole set replaces a copy of the same number. A plan whose number a node holds with another digest raises
that node's floor, so the plan is renumbered and no node ever sees two plans under one number.

A history id in the log was the first idea. Nothing tells a controller that its folder was restored, so it could not know when to
make a new one.

**Tests.** `crates/control/controller/tests/cluster/restoring.rs`. All three failed before the fix. The third confirmed two cases that had
only been read from the code: a node that is out of reach until the new history has come to the same number, for rules and for plans.

**What else changed.** Controllers that lose every disk make their files plan 1 again, and that is now renumbered even if the
nodes' plan was 1 too. The test harness named plan 1 in every proof, so it now names the plan that its replicas hold.
