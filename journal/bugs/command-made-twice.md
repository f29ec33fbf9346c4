# A command was made twice, and undid a colleague's

**Found by** an independent, model-run test of clients.

**How it showed.** The answer to `rules add` was lost, and a colleague withdrew the rule. The command then sent the block again. `rules pause` undid a resume in the same way.

**Cause.** The command line took every change to be harmless if repeated. So did a second click in the dashboard.

**Fix.** Both give each change a key, and the log [answers a repeat with the first outcome](../changes-once.md).

**Test.** `a_repeat_gets_the_first_outcome` in `crates/control/controller`, and `matches.test.js` for the dashboard. The script is `regressions/api/retried_command_undoes_a_later_change.py`.
