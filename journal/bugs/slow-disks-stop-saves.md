# Slow disks stopped minutes being saved

**Found by** an independent, model-run test of the project's history.

**How it showed.** At a second for each sync no minute was saved, and nothing alerted.

**Cause.** An attempt began again after 3 s, and forgot the votes that it was waiting for. The three proposers outbid each other, and each synced its own vote before it asked the others.

**Fix.** No timer undoes a step. A proposer asks again under the same ballot, and its rivals yield while it does. Every vote is told to all, and two under one ballot choose the minute whenever they are heard of. Messages leave before the replica's own sync. A minute that has waited 30 s raises the alert.

Doubling the timeout was rejected, since it would have delayed the first save after a long outage.

**Test.** `slow_disks_delay_a_minute_and_do_not_stop_it` and `a_minute_that_waits_to_be_saved_raises_the_alert_until_it_is` in crates/shard/aggregator/tests/shard/keeping.rs. `regressions/history/minutes_never_saved_on_slow_disks.py` now sees the minute saved 13 s after its end.
