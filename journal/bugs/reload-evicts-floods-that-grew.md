# A reload evicted floods that had grown large

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** Three floods grew from 2 to 20 times their limit, and a reload left the edge short of routes. Two of them passed while ordinary ones stayed blocked.

**Cause.** The enforcer asked which floods were large once for each version of the set, but floods grow with no new version.

**Fix.** A FlowSpec edge that holds any filter asks every second. Each answer costs a controller one pass over the rules.

**Test.** `regressions/edges/reload_evicts_floods_that_grew.py`.
