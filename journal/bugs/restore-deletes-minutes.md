# Restoring the controllers deleted saved minutes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A controller was backed up at `retention_days = 1`, which was then raised to 400. After a restore, intact replicas deleted every minute over a day old within seconds.

**Cause.** A replica obeyed whichever plan it was given, and a restored plan looks like any other.

**Fix.** Each replica stores the longest retention that any plan has asked for since an operator last shortened it, and deletes by that. A shortening is one plan that follows another with a longer retention, and is dated by its first window. The replicas tell each other, and the latest shortening holds, so one that was away or has a new disk learns it.

**What would not do.** A day's grace only puts the loss off, and keeps an operator from freeing a full disk. Believing any plan that is newer than the last fails as soon as a row moves after the restore, or when the files become the first plan of empty controllers.

**Cost.** To keep the restored, shorter retention on purpose, an operator raises it and lowers it again.

**Test.** `a_restored_plan_deletes_no_minute_and_an_operators_change_does` in crates/shard/archive/src/tests/retention.rs, and `regressions/ops/restore_deletes_minutes_by_old_retention.py`.
