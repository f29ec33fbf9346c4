# A shard that was added again after a restore got new names, and lost its minutes

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A shard was added after a backup, and the cluster was restored with its folder kept and the backup's plan pulled. `add shard` then made `aggregator-1-3` to `-5`, with empty data folders. A saved minute of 10,061 records had 2,361 from then on, and no command could undo it.

**Cause.** Every name with a key in `secrets/` counted as taken, so that a retired node's key never works again. The folder still had the keys of the replicas that the restore had undone.

**Fix.** A replica cannot be retired, so its name is taken only while the file has it. It gets a new key under its old name, and so opens its old data folder. If somebody deletes a running shard from the file by hand and adds it again, the folder's keys for it are replaced.

Another independent, model-run test found the next reload refused as an older copy, since the pull had removed those names. To add a node now takes that back, as a retirement does.

**In another order.** Replicas get their names in the order of `--on`, so another order started them on empty folders. A replica that has no folder now takes over the one that another replica of its shard has left on its machine, unless a process holds that. To its siblings it is then a replica on an old disk. Naming folders by shard would have changed the paths in the manual. `ops/shard_added_again_in_another_order` failed before.

**Tests.** `ops/shard_added_again_gets_empty_replicas` plays the whole case. `a_shard_that_is_added_again_has_the_names_and_so_the_data_folders_of_its_replicas` fails without the fix.
