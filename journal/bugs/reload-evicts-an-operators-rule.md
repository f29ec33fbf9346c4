# A reload that left an edge short of routes took off an operator's rule

**Found by** an independent, model-run test of the edges.

**How it showed.** A new trusted source doubled every rule's routes. Ordinary floods kept 20 of 20, and the operator's rule lost its filter and its blackhole.

**Cause.** The edge removed filters by address until the rest fitted the whole budget. It also asked which rules may take the last tenth only once it was short.

**Fix.** Ordinary filters go first, until they are out of the last tenth. An edge that counts routes asks for advice after each change of the rule set, at most once a second. A rule that is newer than the last advice, or whose flood has grown large since, can still be taken off until the next advice comes.

**Test.** `an_edge_that_runs_short_keeps_its_last_tenth_for_large_floods` and `regressions/edges/reload_evicts_an_operators_rule.py`.
