# A new owner saw the former owner's flood

**Found by** an independent, model-run test of clients, tokens and reports.

**How it showed.** For six seconds after a reload, bolt's token showed the size and sources of acme's flood. Bolt's record kept acme's limit for good.

**Cause.** A rule takes its new name at the commit, but its past was withheld only once the plan had taken effect. The crossed limit was never withheld.

**Fix.** The plans say from which second a target has been the customer's. Whatever a rule holds from before is withheld, and so are its live figures until they are of later seconds. Records and JSON hooks leave out the earlier flood and limit too.

**Test.** The seeded test in `crates/front/floodwall/tests/tenants/`, and `a_rule_shows_nothing_of_the_flood_that_an_earlier_owner_got` in `crates/front/api/src/confine/sieve.rs`.
