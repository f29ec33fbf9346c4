# Running `restore` again abandoned the backup

**Found by** a model-run tester, on real processes.

**How it showed.** The manual said to run `restore` again after retiring a node. With no `--from`, the cluster then started healthy and empty, and the edges removed six rules.

**Cause.** A backup waits for the nodes under the name of one lineage, and each restore begins another.

**Fix.** A restore with no `--from` is refused while a backup waits in the folder or its bundles, and names it.

**Test.** `regressions/upkeep/second_restore_forgets_the_backup.py`.
