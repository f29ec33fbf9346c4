# An old copy of a machine showed present secrets to a renewed token

**Found by** an independent, model-run test of clients, tokens and reports.

**How it showed.** A controller started from a copy of its bundle and data from before a renewal. The old token read the present `floodwall.toml` and audit log from it.

**Cause.** The token was checked once, by the old state. The handler then waited to catch up, and answered from the new state.

**Fix.** A token is checked again once a read, a dry run or a refusal has its answer.

**Test.** `a_request_whose_token_ends_while_it_is_under_way_neither_reads_nor_changes` in `crates/front/floodwall/tests/folders/secrets.rs`.
