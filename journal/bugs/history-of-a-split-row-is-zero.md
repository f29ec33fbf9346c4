# A network's history was zero before its row was split

**Found by** an independent, model-run test of the counts, and one of the API.

**How it showed.** After a /16 was listed as two /17s, the saved minutes of one half were complete zeros in `/series/minutes` and `export`.

**Cause.** Today's plan decided that the network was whole rows, and the index summed only the rows inside it. The old minute's wider row was not seen.

**Fix.** Each page of the index names the wider rows that reach into it. If one holds the network, the minute's own cells are added up. That would make every nested row slow, so the index marks the nested rows of the current plan in which the wider row is shown to have nothing.

Minutes from before a split are read whole, so a long range of them on a large cluster can time out as a 503.

**Test.** `a_network_inside_a_wider_row_has_its_own_history` in crates/shard/aggregator/tests/shard/keeping.rs, and `regressions/counts/history_of_a_split_row_is_zero.py`.
