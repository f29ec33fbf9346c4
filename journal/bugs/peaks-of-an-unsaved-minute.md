# `/peaks` answered from minutes that were not saved

**Found by** an independent, model-run test of the operator's tools, which saw it once.

**How it showed.** After a restore whose shards' backups were a minute apart, `/peaks` gave 400k for a spread row whose true peak was 1 M. `suggest` counted those minutes as saved, while `export` said that none was.

**Cause.** A series takes a minute only once every shard that it had is accounted for. Peaks took whatever each shard held. The same happened with the minutes of a shard that a restore had undone.

**Fix.** Peaks now ask the series which of the minutes in their answer are saved. If any is not, they are asked for again, for each run of saved minutes.

**Cost.** One more question for each day of a range, and so for each slice of `suggest` and `preview`. It was not measured.

**Tests.** `peaks_are_of_the_same_minutes_as_a_series` and `peaks_leave_out_a_minute_of_a_shard_that_a_restore_has_undone` in `crates/shard/query`. Both failed before. The tester left no script.
