# A short list of protocols was below the truth

An independent, model-run test of the counts found it. With two shards or more, `by=protocol&limit=1` named tcp with 5,000 packets where udp had 8,000, as `complete` and exact.

**Cause.** Each shard cut its own rows to the limit, and the reader lifted the limit only for customers and minutes. A protocol is on every shard.

**Fix.** The one function that cuts a shard's rows, `shortened`, now cuts only rows that no other shard can hold. The reader's own exception for customers is gone.

**Test.** `the_shards_rows_are_added_before_they_are_cut` in crates/shard/query/tests/truth.rs, which puts seeded random questions to three shards and compares each answer with the true counts. Without the fix it failed at its first seed. The script is regressions/counts/top_protocols_too_low.py.
