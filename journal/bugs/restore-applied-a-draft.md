# A restore put in force an edit that was never reloaded

**Found by** a model-run tester, on real processes.

**How it showed.** A lower limit that had only been drafted was in force after a restore, and blocked a customer's usual traffic.

**Cause.** The backup kept the folder's own edits, and controllers that all start with edited files take them. A folder that had survived did the same.

**Fix.** A backup has the plan in force as its files, with any edits beside them. Controllers that have seen a restore begin take no files whose rows or policy differ. [A restore merges](../a-restore-merges.md) says why not all files.

**Test.** `regressions/upkeep/restore_applies_an_unapplied_edit.py` and `regressions/upkeep/restore_applies_a_kept_folders_edit.py`.
