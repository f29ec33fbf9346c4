# A restored shard held two versions of a saved minute

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Three replicas ran on empty disks for 25 s before one got its backup. A complete minute of 3,000 records then read as saved and partial, with 550, whenever that replica was down. Once its disk was replaced, only those were left.

**Cause.** The empty replicas saved the minute again, from the last seconds that the collector still had. Repair compared which minutes were held, and not which versions.

**Fix.** Collectors tell a replica which minutes were saved, and it saves no remnant of those. Where they have restarted too, replicas compare digests, and the version that was made first [takes the other's place](../one-version.md).

**Test.** `the_first_version_of_a_minute` in `crates/shard/archive`, and `empty_replicas_do_not_save_again` in `crates/shard/aggregator`.
