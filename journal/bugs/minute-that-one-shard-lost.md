# A minute that one shard lost dropped out of every history

**Found by** an independent, model-run test of the counts, and one of the project's history.

**How it showed.** After one shard's replicas restarted together, or were down for 195 s, some minutes were never saved, also for the other shard's customers.

**Cause.** A replica drafted only minutes of which it held a window, and `saved` needed a part from every shard. A new replica also threw away counts older than 125 s, though collectors hold five minutes.

**Fix.** A new replica takes five minutes of counts. A recent minute that a collector has closed, and that no replica remembers, is saved empty and partial once resends have stopped. For an older one, the replicas' inventories say from when they may still propose. If all three are past it, the controller calls the minute saved and partial.

Saving an empty minute for every gap was rejected. It would have filled an outage of the whole cluster with zeros, and stood in the way of a later restore.

**Test.** Two tests of lost windows and of an outage in crates/shard/aggregator/tests/shard/keeping.rs, and `a_minute_that_one_shard_has_lost_for_good_is_saved_as_partial` in crates/shard/query. Scripts: `counts/minute_never_saved_after_a_shards_restart` and `history/minutes_lost_in_a_shard_outage`.
