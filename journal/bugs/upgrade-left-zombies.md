# An upgrade left zombies

**Found by** a model-run tester, on real processes.

**How it showed.** Five hook scripts that ran at an upgrade were still zombies 25 s later.

**Cause.** The new program inherits the children, and waited only for its own.

**Fix.** It waits for those that it finds as it starts.

**Test.** `regressions/upkeep/upgrade_leaves_zombies.py`.
