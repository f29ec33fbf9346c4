# A flood on a rule that an operator had kept paged nobody

An independent, model-run test of edges, hooks and alerts found this.

An operator added a match during a flood. Six minutes after that flood, another got the host blackholed, and nobody was paged.

The rule still named its closed incident.

A flood that returns to such a rule now begins a new attack, in an open incident.

The test is `a_flood_that_returns_to_a_rule_which_an_operator_has_kept_past_its_incident_pages_again`.
