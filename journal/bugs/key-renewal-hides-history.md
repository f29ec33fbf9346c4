# A restore that loses nothing hides a customer's own minutes

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** `restore` was run with no `--from`, and with every disk kept. A customer's token then got 404 for one of its saved minutes, and its history had a gap with no note (2 of 2 runs). By the code, that lasts for good and covers up to an hour.

**Cause.** It is a cost of the [fix for a namesake's attacks](restore-shows-a-namesakes-attack.md). Every restore takes the time since the state's latest change as forgotten.

**Fix.** [Customers have ids](../customer-ids.md), so a restore forgets no time.

**Test.** `ops/key_renewal_hides_history` failed before it.
