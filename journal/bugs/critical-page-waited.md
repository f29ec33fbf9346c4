# A critical page waited behind minor ones

**Found by** a model-run tester.

**How it showed.** After an edge's restart, a critical page came after 54 s, behind 90 of the severity `info`. Slack heard of an unblocked flood after 4,000 warnings.

**Cause.** A page kept the rank that it had while no edge had its rule. Slack's events were all sent before any incident was looked at.

**Fix.** A page is ranked again when its turn comes, and goes back if it has become milder. An incident that is going on goes ahead of Slack's events.

**Test.** `pages_that_were_critical_while_no_edge_had_their_rules`, `a_chat_hears_of_a_flood_ahead_of_the_events`, `edges/critical_page_waits_after_an_edges_restart` and `edges/slack_tells_of_a_flood_after_every_warning`. The older test of a chat's events expected the incident last, and now expects it first.
