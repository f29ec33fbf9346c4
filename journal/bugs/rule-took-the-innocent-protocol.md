# A rule took the innocent protocol

Found by an independent, model-run test of detection. Behind 5 s or more of export lag, steady UDP was blocked and the TCP flood was left. On a cut row, a UDP carpet's rule also took the steady TCP of four busy /24s.

**Causes.** Both were mistakes about how much of the past was known. A backfill goes by arrival, so it reaches as much further back as a router is late, but at most one second was allowed for that, and none if
two routers differed. And a sum leaves its collector once: those of a /24 that was watched already had gone to its own shard, so the row's home took their absence for a quiet past.

**Fix.** Each steady lag is allowed for in full. A watch of a host or subnet reaches 2.85 s before the warm quarter, not one, which shows a prompt router's usual traffic when the flood is late.
Every sum of a cut row goes to its home as well, which removes the list of watches that spanned pieces.

**Cost.** A cut row's home takes in the sums of all its watched hosts and subnets. Those of a blocked flood still go as totals to one shard.

**Tests.** `routers::a_rule_takes_the_protocol_that_has_risen_whatever_the_lags` and `width::a_carpet_on_a_cut_row_spares_the_protocol_of_busy_subnets_on_other_shards` failed before.
`slow_router_blocks_innocent_protocol` and `cut_row_blocks_innocent_protocol` are right on real processes. The table of mixed floods is the same in every cell, at 300 floods a case.
