# A review's shares were outside their margin

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** On a /24 with a flooded host, `tcp` hit 5% of the usual traffic where it hit all. A match on flags that no router exported hit nothing. Another hit 90%, all of it to a never-block address.

**Cause.** The usual traffic is remembered only for a flooded target itself. An unknown field met no condition, and spared addresses were not left out.

**Fix.** The usual traffic is not known beside a flood on a target inside or around the reviewed one. A missing field gives a doubt and a margin of 1, and never-block addresses are left out.

**Test.** `a_match_on_a_field_that_is_not_exported`, and `review_takes_a_flood_for_usual.py` and `review_counts_spared_traffic.py` in `regressions/api`.
