# A leader that heard no replica made no cover or alert, and ended no rule

**Found by:** An independent, model-run test of the controllers.

**How it showed:** With only the links between the leader and a shard cut, a flood that needed a cover went unfiltered for 40 s.

**Cause:** Only the leader proposes, from its own evidence, and nothing passed evidence on.

**Fix:** Each controller names the replicas that it does not hear, and the others pass it their evidence (`controller/src/relay.rs`).

**Test:** `crates/control/controller/tests/cluster/relaying.rs`, and `regressions/rules/leader_without_replicas.py`.

Stepping down was the other choice. It fails when each controller lacks another shard.
