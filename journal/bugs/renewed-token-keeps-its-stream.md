# A renewed token kept its stream, and worked at enforcers

**Found by** an independent, model-run test of clients, tokens and reports, and a model-run review of the journal and the manual.

**How it showed.** An open `/live` showed a rule that was added three seconds after its token had been refused. An enforcer took the old tokens until it restarted.

**Cause.** Only named tokens' streams were checked again, and an enforcer knew only its bundle.

**Fix.** Each event of any stream is checked. Controllers tell every node of a renewal, and the node notes it on its disk.

**Test.** `a_renewal_ends_the_old_token_and_its_stream_at_nodes_that_have_not_restarted` in `crates/front/floodwall/tests/folders/secrets.rs`.
