# A rule that only a former edge carried ended in mid-flood

**Found by** an independent, model-run test of the edges.

**How it showed.** After a move from nftables to a BGP edge that could not carry the rule, nftables went on dropping. The rule ended as quiet after 63 s, and the flood passed.

**Cause.** Drops were thrown away unless the present edge had a filter on their target.

**Fix.** The enforcer records what each former edge holds, and reports its drops too. Its rules are uncounted while it cannot be read, or if it hides its drops. Posted counters do not vouch for it, because they may be only those of the new routers.

**Test.** `regressions/edges/former_edges_drops_are_not_counted.py` with and without `--full`, and `a_former_edges_steps_and_hidden_drops_are_reported_until_it_is_clear`.
