# A restore revived revoked keys and tokens

**Found by** an independent, model-run test of plans and restores (keys), and the project's own review (tokens).

**How it showed.** After the manual's restore, a collector that had been retired since the backup joined with its old key and started a block. A named token that had been revoked since worked again.

**Cause.** Revocations were only in the controllers' state, which a restore rolls back.

**Fix.** Controllers seal each revocation and hand it to every node, which keeps it beside its cached plans and shows it on connecting. A controller commits those that its state lacks, with an audit line. A restored member with a revoked key stays in the plan, under a later generation, until it is retired again or given a new key. The seal keeps a breached node from revoking anything.

**What remains.** If no node kept its folder, nothing knows of the revocation. The manual keeps its step for that case.

**Rejected.** Each node could have refused the peers that it saw leave. But a node that a restore drops, and that is then added again, looks the same.

**Test.** `the_key_of_a_node_that_was_retired_since_the_backup_stays_revoked` and `a_nodes_own_word_revokes_nothing` in `crates/control/controller/tests/cluster/restoring.rs`, and `a_restore_does_not_bring_back_a_named_token_that_was_revoked_since_the_backup` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/restore_revives_retired_key.py`.
