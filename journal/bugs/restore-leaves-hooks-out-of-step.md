# A whole restore left hooks out of step

**Found by** an independent, model-run test of backups and upgrades.

**How it showed.** After a restore, a FastNetMon script lacked the ban of a restored rule, and kept that of a newer one. A JSON hook got no end for the newer rule, whose id was then used again.

**Cause.** The record of what each hook has heard is restored with the ledger, and believed.

**Fix, of one part.** When a node shows a newer rule set than the controllers', they know of the restore. Each call in the record of bans is then made again, so restored rules are banned.

**Why the scripts stay wrong.** Both lose every data folder. What is left is the backup, which has the same bytes whether or not anything happened after it, and a hook cannot be read. So no program can name the newer rule, or tell that restore from a plain restart. A record outside the data folders would pass the scripts, and help nobody: the package lets a node write only there, and the manual's restore replaces the rest. Banning again at every restart would repeat calls in the common case, for the sake of the rare one.

**Not tried.** An enforcer that kept its folder does know the newer rules, and could report them so that hooks get their ends. That takes a new message and a new kind of ending. New ids alone would do harm: today a hook that hears the same id start twice is put in step by its one end.

**Test.** `a_restored_rule_is_banned_again_once_a_node_shows_the_restore` in crates/hooks, which failed before the fix. `regressions/upkeep/restore_leaves_a_script_out_of_step.py` and `restore_leaves_a_json_hook_without_an_end.py` are expected to fail.
