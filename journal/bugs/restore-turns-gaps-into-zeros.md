# A restore turns gaps into complete zeros

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A customer was removed, and its next minute was a gap. After a restore from before the removal, that minute was a complete zero, though the customer had traffic. With no controller's backup, every customer counted as present in all earlier minutes.

**Cause.** The controllers note when each row was in the file. A restore sets those notes back, while the replicas' minutes survive.

**Fix.** Only the second case is fixed. The notes say in which minute the log began, and a customer's idle minutes before that are gaps.

**Still open.** With a backup, the controllers know neither that they were restored nor when the backup was taken. Two ways were worked through and not built. Nodes that hold a later plan show a restore only if they ran on, and doubting everything since the restored plan would turn months of true zeros into gaps. The exact way is for each point of a series to name the plan that it was counted under, which saved minutes do not record.

**Tests.** `nothing_is_known_of_the_minutes_before_the_first_plan` in `crates/controller/src/tenure.rs`. `regressions/ops/restore_turns_gaps_into_complete_zeros.py` shows the open case, and with `--no-backup` the fixed one.
