# Two customers with one name saw each other's data

**Found by** an independent, model-run test of clients, tokens and reports, and a model-run review of the journal and the manual.

**How it showed.** A new customer under an old name saw the former one's attacks, reports, windows and minutes. The former one's token saw all of the new one's.

**Cause.** Tokens, records and minutes went by the name alone.

**Fix.** The log [tells when a name goes to a new customer](../customers-tokens.md#a-name-is-not-an-identity). It then ends the name's tokens, and notes the second before which a token shows nothing.

**Test.** The seeded test in `crates/front/floodwall/tests/tenants/`.
