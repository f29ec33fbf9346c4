# A flood that no edge filtered paged nobody

An independent, model-run test of edges, hooks and alerts found this.

A customer had an open warning. GoBGP died and another host was flooded, and neither PagerDuty nor Slack heard of it.

A page was updated only by the ledger, which does not know what the edges hold.

The leader now looks at the edges every second, and updates a page once when no edge has had one of its rules for three seconds.

The test is `a_page_is_updated_once_for_a_rule_that_no_edge_has_carried_for_three_seconds`, and the script is `edges/rule_that_no_edge_has_pages_nobody`.
