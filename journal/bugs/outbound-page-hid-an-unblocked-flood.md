# After an outbound alert, a flood that was not blocked paged nobody

**Found by** an independent, model-run test of connectors and reports.

**How it showed.** The incident's only page said that the customer sends a flood, while another of its hosts was flooded with no rule.

**Cause.** An outbound alert counted as a flood that is not blocked, of which an incident tells only once.

**Fix.** It is a harm of its own, and adds nothing to the incident's gravity. So a later diversion is told too. It never replaces a page on a flood that is not blocked. The cost is at most one more message for each kind of harm.

**Tests.** `an_outbound_flood_neither_stands_for` and `regressions/edges/outbound_page_hides_an_unblocked_flood.py`.
