# A second start after a restore applied a draft

**Found by** a model-run tester, on real processes.

**How it showed.** A limit that had been edited and never reloaded stayed out of force at a restore, and came into force when every node was started once more.

**Cause.** A controller objected to such files only in the life in which the restore began.

**Fix.** It goes on objecting while its files have been passed over and the plan is still the restored one.

**Test.** `regressions/upkeep/second_start_after_a_restore_applies_an_edit.py`.
