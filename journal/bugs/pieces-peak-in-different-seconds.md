# A spread row's peak was too high if its pieces peaked in different seconds

**Found by** the project's own notes on [an earlier fix](peak-too-high-after-a-move.md).

**How it showed.** Two shards each had 50 packets of a row, in different seconds of one minute, and its peak was given as 100.

**Cause.** A minute kept only the busiest second of each piece, and the controller added those up.

**Fix.** A minute keeps all sixty seconds of each row that is cut, and the controller adds them second by second. This had been put off because a day of them is large. So an answer over more than an hour has only the minutes' peaks, as before. Their sum is an upper end, and the controller asks again for each hour that it could make the highest.

**Cost.** By reckoning, about 500 bytes a minute for each cut row on each of its shards, stored twice, and up to 25 more questions for a day. Minutes that earlier releases saved have no seconds, and keep their upper end.

**Test.** `pieces_add_up_second_by_second_however_long_the_range` in crates/shard/query/src/history/tests.rs takes the place of the test that was expected to fail. `only_a_row_that_is_cut_keeps_each_of_its_seconds` is in crates/shard/archive/src/sums.rs.

**What is still open** is shown by `known_issue_pieces_that_an_earlier_release_...`.
