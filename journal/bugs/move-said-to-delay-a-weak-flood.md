# A move between shards was said to delay a weak flood

**Found by** a model-run reading of the manual.

**How it showed.** Only as a sentence there, which the known issues repeated.

**Cause.** The sentence was older than the change by which the former shard goes on getting a moved row's sums for a minute, the longest span that can prove a flood.

**Fix.** It is removed, at no cost. Hosts at 1.025 to 1.5 times a limit and subnets at 1.02 and 1.1 times were played, evenly paced, behind a prompt router, a late one and a cache, with moves at seven times. In all 126 cases the block came in the same millisecond as with no move.

**Test.** `a_move_at_any_time_delays_no_flood_that_is_barely_over_its_limit`.
