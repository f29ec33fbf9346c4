# An order on a subnet's cover ended its matches in mid-flood

An independent model-run test of covers and budgets found this, and 0.6.0 has it.

A subnet's own rule had become the cover of a flooded host, behind an edge that hides its drops. An operator added a match. A minute later the flood's matches ended, and the full budget then made a cover of the whole /16.

Two functions said whether a rule is a cover. The one that chose its limits went by its origin and its evidence, which both said no here, so only the subnet's limit held the matches. Both now ask the ledger's note.

The script is `rules/order_ends_a_subnets_cover`.
