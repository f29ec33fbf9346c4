# A whole restore left hooks out of step

**Found by** an independent, model-run test of backups and upgrades.

**How it showed.** After a restore, a FastNetMon script lacked the ban of a restored rule, and kept that of a newer one. A JSON hook got no end for the newer rule, whose id was then used again.

**Cause.** The record of what each hook has heard is restored with the ledger, and believed.

**Fix, for scripts that ban.** The controllers know of a restore when a node shows a newer rule set than theirs, or when most of them start empty beside one that has a log. Each call in the record of bans is then doubted. They also ask the enforcers which rules the restored set took away, and doubt the targets of those that the ledger never knew. A doubt only makes a call due. The rules in force decide which call that is, so a wrong doubt cannot unban a target that a rule blocks.

**Cost.** There are two new messages and one new command in the log. A script is also called again for the rules in force when most controllers lose their disks at once.

**What stays open.** Both original scripts lose every data folder. What is left is the backup, which has the same bytes whatever happened after it, and a hook cannot be read. So no program can name the newer rule. A record outside the data folders would pass the scripts, and help nobody: the package lets a node write only there, and the manual's restore replaces the rest. What the enforcers name is held in memory until it is committed, and they do not know the hosts that were banned in place of a cover.

**Considered and left out.** Other hooks could be sent an end for each rule that an enforcer names. But an enforcer has only the filter, so the event's origin, evidence and times would be made up. New ids alone would do harm: today a hook that hears the same id start twice is put in step by its one end.

**Tests.** `regressions/upkeep/restored_rule_is_not_banned.py` and `restore_leaves_a_newer_rules_ban.py` were wrong before the fix. The parts are tested by `a_restored_rule_is_banned_again_once_a_node_shows_the_restore` and the three `a_lost_...` tests in crates/control/hooks, and by `an_edge_names_the_rules_that_a_restore_has_lost` in crates/control/controller. `restore_leaves_a_script_out_of_step.py` and `restore_leaves_a_json_hook_without_an_end.py` are expected to fail.
