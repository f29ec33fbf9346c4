# Three starved replicas missed the same bursts

Known from the project's own measurements ([signs by time](../signs-by-time.md)).

**Cause.** A replica that is over half a second behind counts only the signs of half of each second. All three took the same half.

**Fix, in part.** The half goes by the replica's place in its shard. Together they cover the whole second, and any burst of a second fills one replica's half. None does more work than before.

**Tried and dropped.** Counting every sign mends a lone replica too. But in one pair of simultaneous runs of the checker's `overload` on seed 11101, with development builds, that had 51 late findings and the old way had none.
That is weak evidence, since the old way later failed too.

**Since then.** `overload` still failed, for [another reason](counting-starved-detection.md). With that mended, every replica counts every sign, and the halves are gone.

**Test.** `load::one_of_three_starved_replicas_proves_every_burst` failed before.
