# A diversion took never-block addresses, and customers who had not opted in

**Found by** an independent, model-run test of the connectors.

**How it showed.** A host's diversion announced its /24, which held a never-block address and another customer's /25.

**Cause.** The prefix was widened after the spared ranges were cut out. A wide rule also did not spare its own customer's inner row without `divert`.

**Fix.** The manual promised both the whole /24 and that no rule touches a never-block address. The safe side wins: a prefix is widened only as far as it takes nobody who must be left alone. The cost is that the Internet does not carry such a longer route, so there only the filter works.

**Test.** `a_diversion_stops_short_of_never_block_addresses_and_of_customers_who_did_not_ask` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/edges/diversion_takes_never_block_and_neighbours.py`.

**Undone in part.** Sparing the customer's own inner row [left it unfiltered](upgrade-opens-an-inner-row.md), so a wide rule diverts that row again.
