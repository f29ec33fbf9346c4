# `sync` brought back a row that an operator had removed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A list lacked a /16 once. The operator put its rows back by hand, and later removed a /32. The next sync of an unchanged list brought the /32 back with its old limit and blackhole, and the host was blocked.

**Cause.** The `# unlisted:` comment stayed when its customer got the row back in another way.

**Fix.** A row in force ends its customer's comments on that prefix. Every sync and every removal of a row applies that. A comment that says the same as the row goes, and any other is marked `(replaced)`. Reviving only what the customer did not own before the sync was rejected: a resolver's row would then stay out after the operator had put back only the /16.

**Cost.** A sync that only marks a comment makes one plan. A row that is added and removed in an editor with no sync between leaves the same file as one that was never added, so its comment still returns.

**Tests.** `a_row_that_was_put_back_and_then_removed` and the seeded `no_sync_undoes_what_an_operator_did` in `crates/base/config`. Both failed first.
