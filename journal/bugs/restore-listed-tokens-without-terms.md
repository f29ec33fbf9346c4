# A restore listed a customer's token as a viewer's

**Found by** a model-run tester, on real processes.

**How it showed.** The manual has the operator add again the tokens that the audit log lists as revoked. `portal (viewer)` had been one customer's, and added as listed it read every customer. A proxy's groups and a token's end were left out too.

**Cause.** The restore worded tokens in its own way.

**Fix.** One function words a token both as it is added and as a restore revokes it. Tokens that have expired are not listed.

**Test.** `regressions/upkeep/restore_lists_a_customers_token_as_a_viewer.py`.
