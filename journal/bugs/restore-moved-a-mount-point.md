# A restore failed on a mounted data folder

**Found by** a model-run tester, on real processes.

**How it showed.** The controller that had the backup ended with "Invalid cross-device link", after every key had been replaced.

**Cause.** It linked a file out of its folder, and renamed the folder.

**Fix.** Files move only inside the folder. The backup's are linked into it, or copied if that fails.

**Test.** `regressions/upkeep/restore_fails_on_a_mounted_data_folder.py`.
