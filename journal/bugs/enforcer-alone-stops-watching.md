# An enforcer that restarted alone stopped watching its edge

**Found by** an independent, model-run test of the connectors.

**How it showed.** With the controllers out of reach, a flushed table was not repaired and a lost session was not noticed, while `/filters` listed the filter.

**Cause.** A set from the disk may be an old copy, so the loop returned early unless the edge was empty. Flushed chains did not count as empty.

**Fix.** A saved set is kept up once the edge has been found empty, or holding that set. Otherwise nothing is changed, and only what the edge really has is listed.

**Test.** `an_enforcer_that_restarts_alone_repairs_what_it_found` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/edges/enforcer_restarted_alone_stops_watching.py`.

**What failed on the way.** The first fix listed only filters that were saved as installed, and a set can be saved before it is. A second test, `an_enforcer_that_restarts_alone_lists_only_what_its_edge_drops`, caught that.
