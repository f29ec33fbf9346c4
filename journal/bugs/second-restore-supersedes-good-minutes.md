# A second restore superseded good minutes

**Found by** an independent, model-run test of [the fix for outdated minutes](outdated-minute-after-a-restart.md), which caused it.

**How it showed.** The controllers were restored from Monday's backup, a minute was saved, and they were then restored from Tuesday's, which had one more customer. The minute, whose count was exact, became superseded.

**Cause.** A restored plan gets a new number and keeps its first second. Tuesday's began after Monday's and before the minute, so it passed for a reload that the replicas had missed.

**Fix, in part.** A reload always comes with the plan that it replaces, and a restored plan comes alone. A replica notes the plan that came alone, and holds no minute against it.

**Still open.** The note is in memory. A replica that starts after the next reload sees the restored plan as the older of two, just as it would see a missed plan whose predecessor is forgotten. It then marks the minutes, which is the safe side: their counts stay.

**Considered and not built.** Giving the restored plan the restore's time as its first second would be simpler. But retention takes that second for the time of an operator's choice, so an old backup's retention could [delete minutes](restore-deletes-minutes.md) again.

**Tests.** `a_newer_backups_plan_marks_no_minute_from_before_its_restore` and `known_issue_a_newer_backups_plan` in `crates/shard/aggregator/tests/shard/routing.rs`, and `regressions/ops/second_restore_supersedes_good_minutes.py`.
