# A busy shard forgot the first half of a burst

Known from the project's own design notes ([signs by time](../signs-by-time.md)). A burst whose halves arrived twenty seconds apart was missed.

**Cause.** Above 2 MiB, collectors kept records and replicas kept signs for only eleven seconds, or as long as exporters had lately taken. The first stall of a router therefore came too late to be allowed for.

**Fix.** Both keep what fits in 48 MiB, up to the horizon of 160 s. Replicas no longer tell collectors how long to keep records, so that field and its handling are gone.

**Cost.** A collector with over about 25,000 records a second now always fills those 48 MiB, for each address family. A replica can take up to 48 MiB more. Most of a collector's have since [gone to temporary files](../old-records-on-a-shelf.md).

**Open.** Four million records at one collector is still the bound, which is twenty seconds at 200,000 records a second. `known_issue_a_busy_collector_adds_up_...` shows it.

**Test.** `load::a_busy_shard_adds_up_a_burst_whose_halves_arrive_twenty_seconds_apart` was expected to fail, and now passes unchanged.
