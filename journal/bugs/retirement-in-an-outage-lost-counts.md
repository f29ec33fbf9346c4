# A collector that was retired during a shard's outage took its counts along

**Found by** a model-run tester.

**How it showed.** While a shard's replicas were down, a collector was retired and stopped. The minute was saved with 3.0 of its 6.0 million packets, though 20 of the lost seconds had been served as complete.

**Cause.** Replicas write a retired collector's windows to disk, but only running replicas have them. Nothing asked whether the shards had the collector's counts.

**Fix.** A reload refuses to retire a running collector that has routers while some shard does not hear it. `--allow-removal` does not confirm that, because the same outage makes the retirement need that flag for its routers. An operator who means to give the counts up stops the collector first. It costs the ability to retire a running collector during an outage.

**Test.** `a_running_collector_is_stranded_while_a_shard_is_down`, and `regressions/ops/retirement_in_an_outage_loses_counts.py`. The script at first took a refusal for its own failure. It now starts the replicas as the refusal says, and asks as much of the minute.
