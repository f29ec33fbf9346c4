# A cover did not know the floods that it had on other shards

**Found by** reading the code.

**How it showed.** In a test, a cover lay over two pieces of a row on two shards. A collector died, and its share was taken to be zero.

**Cause.** The row's home reads such a cover, and sees all its traffic from then on. But it inherited only the shares of the floods that it had proved itself, and took them for all.

**Fix.** Such a cover's shares count as unknown, as after a row's move. A missing collector holds it for up to ten minutes, and any awaited router until it has reported.

**Test.** `a_dead_collector_may_have_carried_the_floods_that_a_cover_has_on_another_shard` in `crates/shard/aggregator/tests/shard/awaited.rs`. It was not shown on real processes.
