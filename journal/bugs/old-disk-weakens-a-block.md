# An enforcer on an old disk turned a drop into an old rate limit

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** Out of the controllers' reach, it announced its saved rate limit over the drop that was in force.

**Cause.** [An earlier fix](enforcer-alone-stops-watching.md) applied a saved set to an edge that already held it. For BGP that compared only what the routes match, and not their actions.

**Fix.** A BGP edge never counts as holding the saved set, so that set only fills an empty one, as in 0.4.0. The enforcer still watches the edge, and lists only the targets that it has. The cost is that a single route which someone withdraws meanwhile is not put back until a controller answers.

**Test.** `an_enforcer_alone_on_an_old_disk_changes_no_routes_action` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/edges/old_disk_weakens_a_block.py`.
