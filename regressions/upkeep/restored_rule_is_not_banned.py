"""After the manual's whole restore, a FastNetMon script lacks the ban of an installed rule.

Input: there is a rule on one host when a controller is backed up. Then that rule is withdrawn and another host gets one. Every
data folder is lost, and the cluster is restored by docs/backup.md. With --control the backup is taken after those two changes.

Right: the script has banned every host that has a rule.
"""

from restore_rig import check_restore

check_restore(kept=[], is_right=lambda bans, rules: bans >= rules)
