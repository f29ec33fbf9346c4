# Alerts that ended together left no record

**Found by** an independent, model-run stress test.

**How it showed.** 40,000 alerts ended in one commit after a rolling restart, and left 15,000 records.

**Cause.** The recorder followed 5,000 alerts, and learned of the rest only from the ledger's history, which holds 10,000.

**Fix.** It keeps a pointer to every alert that it does not follow, and records one that has left the ledger whether or not the history still has it.

**Test.** `every_alert_is_recorded_though_more_end_at_once_than_the_history_holds` in crates/front/api/src/recording.rs, which found 15,000 of 15,100 without the fix, and `regressions/stress/alerts_that_end_together_have_no_record.py`.
