"""After the manual's whole restore, a FastNetMon script keeps the ban of a newer rule, though the enforcer knew that rule.

Input: there is a rule on one host when a controller is backed up. Then that rule is withdrawn and another host gets one. Every
data folder but the enforcer's is lost, and the cluster is restored by docs/backup.md. With --control the backup is taken after
those two changes.

Right: the hosts that the script has banned are those that have rules.
"""

from restore_rig import check_restore

check_restore(kept=["enforcer-0"], is_right=lambda bans, rules: bans == rules)
