# A row's move restarted the proof of a flood

Known from the project's own list of limits. A flood at 1.25 times a worth of 20 needs seven seconds to prove. When its row moved a second after the onset, it was blocked a second late.

**Cause.** The new shard has none of the traffic from before the move, and the former shard got only two more seconds.

**Fix.** After a plan that moves any row, the former shard gets its traffic for 60 s, which is the longest span that can prove a flood. So every span is whole on one of the two. A further plan does not cut that short.

**Cost.** For that minute, a moved row's signs and sums go to two shards, and collectors take their slower path for all of them. The former shard is relieved of counting at once, and of detection a minute later. Neither was measured.

**Test.** `pieces::a_flood_that_is_slow_to_prove_is_no_later_for_its_rows_move` failed before.
