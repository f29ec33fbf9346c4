# A limit was read a thousand times too low

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `1.500 Mbps` in a tab file, `1,500 Mbps` in a semicolon file, and an unquoted `200,000` before an omitted note each blocked ordinary traffic.

**Cause.** The decimal mark was guessed from the separator and then believed. The guard against a cut number needed more cells than headings.

**Fix.** Three decimals before a power of ten are refused unless commas separate the cells. A short bare number is refused if the next cell could be the rest of it.

**Test.** `a_limit_that_could_be_a_thousand_times_higher_is_refused` in `crates/base/config/src/customers` fails without it. `regressions/ops/ambiguous_limit_read_1000_times_low.py` is right now.

**What failed, or is left.** `500,5M` under two limits is still read as two, since working files look so.
