# A restarted controller called nodes down

**Found by** the project's own review.

**How it showed.** For about a second after its start, a controller's `/status` said that running nodes were down.

**Cause.** A node that had yet to connect looked like one that was gone.

**Fix.** In a controller's first 1.5 s, `/status` waits until every member has connected or that time is up.

**Test.** `a_controller_that_has_just_started_waits_for_the_nodes_before_it_calls_any_down` in `crates/control/controller/tests/cluster/restoring.rs`.
