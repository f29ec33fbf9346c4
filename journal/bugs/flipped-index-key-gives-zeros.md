# A flipped bit in an index key turned history into zeros

**Found by** an independent, model-run test of the counts.

**How it showed.** One bit on one replica gave 40 of 200 customers a complete minute of zero packets, and the scrub did not notice.

**Cause.** Keys have no checksum. A search landed on the wrong page, and an entry that is not there means no traffic.

**Fix.** Each page says which keys of which minute it stands for, and a sum needs an unbroken chain of pages. Otherwise the minute itself is read, and its index is made again. Scans go by the inventory and not by the keys that a table yields. An hour's peaks list their minutes, a vote must hold the minute of its key, and a mark of `superseded` must be a multiple of 60, which no flipped bit leaves.

The indexes of 0.3.0 and 0.4.0 cannot be checked so. They are treated as damaged ones are, sixteen minutes at a time, and the code that read them is gone.

**Test.** `no_flipped_bit_in_a_pages_key_changes_a_series` in crates/shard/archive/src/store/tests.rs fails with the chain's check taken out. The kept folders of both releases are asked for a series and peaks. `regressions/counts/flipped_index_key_gives_zeros.py` shows the bug itself.
