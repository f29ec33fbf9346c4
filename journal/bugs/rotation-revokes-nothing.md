# A rotation of keys revoked nothing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After an older `floodwall.toml` had been reloaded, `replace` and a reload left the old machine's nodes in the cluster.

**Cause.** `replace` counted generations up from the file, and so issued one that was in force already.

**Fix.** A new generation is the Unix time, or one more than the file's and the folder's certificates' if that is higher. The controllers also remember retired nodes, and refuse files that bring one back with its old key.

**Test.** `a_new_key_revokes_those_that_the_file_has_forgotten` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/ops/rotation_revokes_nothing.py` is right now. `older_files_do_not_bring_a_retired_node_back_with_its_key` fails there too.

**What failed, or is left.** Nodes that 0.4.0 retired are not remembered.
