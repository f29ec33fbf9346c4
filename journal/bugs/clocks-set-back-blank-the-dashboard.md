# Clocks that were set back made the newest second a 503

**Found by** an independent, model-run stress test.

**How it showed.** A cluster started an hour ahead and was put right. Nearly every request for the latest window then failed with "it has restarted since".

**Cause.** Replicas kept their start in the old time, so every new second seemed to be from before it. For the same reason they vouched for no minute.

**Fix.** A replica's start is never later than the present, for windows and for minutes.

**Test.** `after_a_step_back_to_before_their_start_two_replicas_answer_and_save` in crates/shard/aggregator/tests/shard/keeping.rs, and `regressions/stress/clocks_set_back_blank_the_dashboard.py`.
