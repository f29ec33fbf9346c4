# A restore deleted attack records

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A backup had `retention_days = 1`, which had since been raised. After the restore, a record of 28 hours before was gone from every controller. The same test noted that the manual has one controller's folder deleted, which may hold the only copy of newer records.

**Cause.** Records went by the newest plan's retention alone, and nothing could merge two files of them.

**Fix.** Records follow the rule of saved minutes: only one plan that follows another shortens the retention. Each controller stores it and asks the others for theirs. A controller also merges a file named `attacks-newer.redb`, and the steps of a restore keep the old file under that name.

**Test.** `only_an_operator_shortens_the_retention` and `the_only_copy_of_newer_records` in `crates/control/attacks`.
