# A dissolved row's rule can end just after its flood is back

**Found by** an independent, model-run test of the core.

**How it showed.** A reload removed a /26 row from inside a /24 row. Its rule was withdrawn up to 2.4 s after its carpet returned, in 5 of 480 rules under random reloads. A rule on the /24 followed within half a second.

**Cause.** By reading: the /26 is no longer a target of any level, so the detector has no track that could report its return. The rule hears of it only from the readings, which come later.

**Still open.** No fix was tried, for lack of time. It needs a track for each such range.

**Test.** `regressions/rules/dissolved_rows_rule_ends_though_flood_is_back.py` is expected to be wrong.
