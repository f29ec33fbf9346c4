# Windows that a replica had stored dropped later counts

**Found by** a model-run tester, who read the change that made replicas store windows at a stop. No release had it.

**How it showed.** With dual export, the replicas were restarted in good order while the collectors were cut off. The minute was saved with 8,800 of 12,000 records. Killing them instead lost none.

**Cause.** A stored window came back as a sibling's copy does. Such a window takes no parcels, since the sibling may have counted another copy of them, and it is copied again if it falls short. After a restart of all three, nobody has a better one.

**Fix.** An unfinished window is stored only if it has counts and no router exports twice. It then takes the parcels of the deltas that it lacks. So with dual export, what only a stopped collector had heard of an unfinished window is still lost in a restart of all replicas.

**Test.** `windows_that_were_unfinished_at_an_orderly_restart_count_the_parcels_that_come_later_once` in crates/shard/aggregator/tests/shard/dual.rs, and `restart_of_replicas_drops_resent_copies.py` and `upgrade_without_a_collector_drops_late_copies.py` in `regressions/upkeep/`.
