# A backup from before new keys could not be restored

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Five of eight nodes stayed unready after the manual's restore.

**Cause.** Nodes that kept their folders rightly refused the revoked keys. The manual had no step for that, and a restored folder could not know which generation to pass.

**Fix.** The manual's restore makes new keys, and their generation is the time, which is past the lost ones. A node whose file is older than the keys that it knows says so in its log.

**Test.** `a_new_key_in_a_restored_folder_revokes_those_made_since_the_backup` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/ops/restore_after_key_rotation.py` takes the new step, and is right.
