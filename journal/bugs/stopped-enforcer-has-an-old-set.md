# A stopped enforcer came back with an old set

**Found by** an independent, model-run test of the life of a rule.

**How it showed.** An enforcer was stopped two seconds after a change, and started out of the controllers' reach. A withdrawn rule's filter came back, and an installed one's was lost.

**Cause.** A large set was saved only every ten seconds, and nothing was saved at a stop.

**Fix.** A set of any size is saved every second, and once more at a stop. That costs more writes in a storm of rules.

**Test.** `an_enforcer_that_is_stopped_comes_back_with_the_set_that_it_had_a_moment_before` in `crates/control/enforcer/tests/edges/simulated.rs`. The script is `regressions/rules/stopped_enforcer_loses_filter.py`.
