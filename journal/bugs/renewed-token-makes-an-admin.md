# A renewed token made a new admin

**Found by** an independent, model-run test of clients, tokens and reports.

**How it showed.** A follower was frozen while the folder's tokens were renewed. As it resumed, it took `POST /tokens` from the old token, and the new admin token worked.

**Cause.** A folder's token went into the log without its digest, so only the follower's old state judged it. The log also ignored expiry.

**Fix.** Every change carries its token's digest. The log refuses it unless that token is listed and has not expired.

**Test.** `a_request_whose_token_ends_while_it_is_under_way_neither_reads_nor_changes` in `crates/front/floodwall/tests/folders/secrets.rs`. On 0.6.0, seven of its nine requests succeeded.
