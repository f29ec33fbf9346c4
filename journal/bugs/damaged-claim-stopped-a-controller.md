# A damaged `cluster` file kept a controller from starting

**Found by** an independent, model-run test of detection, once, in a soak that flips bits on disks.

**How it showed.** The controller said that its own data folder was another cluster's, and advised emptying it.

**Cause.** The file holds a digest of the cluster's authority, and any other text of that length was taken for another cluster's.

**Fix.** Another cluster's digest differs in about 60 of its 64 digits. So the folder is refused only if over half of the places hold another digit, and otherwise the file is written anew. The format is unchanged. A lightly damaged file of another cluster is still refused, even if it is no longer text, which used to let it pass. A file with nothing left in it counts as a missing one, as before.

**Test.** `a_damaged_claim_is_mended_and_another_clusters_is_still_refused` in `crates/base/config/src/secrets.rs` failed before.
