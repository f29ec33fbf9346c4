# While rows changed, no node could be added, retired or replaced

**Found by** a model-run tester.

**How it showed.** A program changed ten rows a second. `add`, `retire`, `replace` and `token --renew` were refused 50 times of 50, even straight after the `plan pull` that they asked for.

**Cause.** They demanded a folder that was based on the newest plan, and every amendment made it stale.

**Fix.** They accept a folder that lacks only changes of single rows. No node takes its rows from a stale bundle, and `reload --merge` applies the rest.

**Test.** `a_folder_that_lacks_only_changes_of_single_rows_can_change_the_nodes`.
