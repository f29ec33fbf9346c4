# One flooded address blocked a whole /13

Found by an independent, model-run test of detection. The row was cut over two shards, and had ordinary traffic at 0.7 of its limit through a slow router. Seven seconds after the host's rule, the row got one.

**Cause.** After a few seconds a log's pieces are folded into a past that had no addresses. The row's home has no log for another shard's host, so that host's flood went into the past
of its subnet, where no rule could set it aside. The slow router's records then met it there. An operator's rule on a /25 had the same fault.

**Fix.** The past is kept by prefix. Ruled and never-block ranges have their own, and so does any host or subnet that is heavy enough to be flooded. Rules are applied to recent pieces and
the past by the same code, and a narrower target's flood is taken out of both, also when it has no rule.

**Cost.** By calculation, about 10 KB for each such host in a watched subnet.

**A fault of the first fix.** Each look at a row searched all of its logs twice, and read its past share by share. On a busy machine the checker's `wide-row` (seed 11101) then blocked a /11 in 2.1 and 1.1 s, where 0.4.0 took 0.56,
and some host rules went late. The tracked nodes now have a list of their own, and the past is added up first. One run beside 0.4.0 then passed, with 0.58 s against 0.56. Other fixes had landed between those runs.

**Tests.** `width::a_flood_on_one_address_of_another_shard_never_blocks_its_row` and `what_an_operators_rule_drops_is_left_out_of_the_older_past_too` failed before.
`host_flood_blocks_cut_row` and `spared_host_blocks_cut_row` are right on real processes.
