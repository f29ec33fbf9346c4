# A second blackhole paged only as a filter

An independent, model-run test of edges, hooks and alerts found this.

An operator withdrew a blackhole, which resolved its page. The next flood paged as a filter, and its blackhole was not told.

The incident kept the worst that it had ever been, which was taken for what the pager had heard.

That field is gone. A page is updated when its gravest present attack is graver than what it last said. A blackhole and an unblocked flood are equally grave, so each is told once.

The tests are `a_blackhole_is_told_even_after_a_flood_that_was_not_blocked`, `a_flood_that_is_not_blocked_is_told_even_after_a_blackhole` and `a_page_that_was_resolved_and_opened_again_is_updated_when_it_gets_as_grave_as_before`.
