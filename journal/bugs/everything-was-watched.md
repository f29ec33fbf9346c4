# Past 131,072 watches, every record became a sum

**Found by** an independent model-run review of the code. In a test, 9,950 of 10,000 innocent records then came as sums.

**Cause.** A list that long was replaced by a watch on every address, which also dropped the excerpts that were wanted. Rows' first targets and a sibling's excerpts bypassed the cap that should have prevented it.

**Fix.** The list is never replaced. A sibling's excerpts count against the cap of 120,000, and rows' first targets against one of 200,000.

**Test.** `no_number_of_watches_makes_a_sum_of_every_record` in `crates/shard/alarm/tests/detection/turns.rs`.
