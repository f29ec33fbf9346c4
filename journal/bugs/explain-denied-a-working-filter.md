# `explain` denied a filter that an edge kept while its widening waited

**Found by** an independent, model-run test of the fixes to records, answers and restores.

**How it showed.** A UDP rule widened to TCP at a full edge, which kept the UDP filter. `explain` said "not yet blocked".

**Cause.** The fix that stopped it from saying "blocked" with no edge goes by the edges that have the rule as it now is.

**Fix.** For a rule that has changed, the verdict says that an earlier filter may block it.

**Still open.** `blocked` is false then, since edges do not report which earlier filter they keep. The earlier fault, a true `blocked` with nothing dropped, was worse.

**Test.** `regressions/edges/explain_denies_a_working_filter.py` prints the verdict, and is expected to be wrong for `blocked`.
