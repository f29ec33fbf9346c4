# An upgrade forgot half of a flood

**Found by** a model-run tester, on real processes.

**How it showed.** A flow cache exported half of a flood before an upgrade and half after. It was never blocked.

**Cause.** The first half was only in the memory of the collector and the replicas, which all restart.

**Fix.** The collector hands its recent records to the next program. [An upgrade is a pause](../an-upgrade-is-a-pause.md) says how none counts twice.

**Test.** `regressions/upkeep/upgrade_forgets_half_of_a_flood.py`, and `a_new_replica_gets_all_that_the_last_program_read_and_an_old_one_gets_nothing_twice`.
