# A collector that was back before its router ended a rule in mid-flood

**Found by** a model-run tester who tried to break the fix for [short gaps](short-gaps-kept-every-rule.md). No release had it.

**How it showed.** A collector with an eighth of a flood was down for 8 s, and the flood returned through it meanwhile. Its router was heard 6 to 10 s after it. Three or four of eight rules ended 11 s into their floods.

**Cause.** The collector counted as back once it reported, though it could show nothing yet. Its gap then completed the 60 quiet seconds.

**Fix.** A collector is back only once every router is heard that it had before the gap.

**Test.** `a_collector_has_returned_only_with_the_routers_that_it_had`, and `rules/returning_carrier_ends_a_rule_in_mid_flood`, also with `--both`.
