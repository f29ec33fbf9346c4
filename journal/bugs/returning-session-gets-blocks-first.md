# A returning BGP session got blocks before the routes that spare

**Found by** an independent, model-run test of the connectors.

**How it showed.** After a session reset, about half of 100 never-block addresses were blocked until their sparing routes came.

**Cause.** GoBGP sends its table to a new session in no fixed order.

**First attempt.** One fix was tried: while no session had a family, GoBGP was given no block of it that spared anything. That [let floods through](blocks-withheld-without-a-session.md), and is undone. Cutting blocks up around what they spare would, at eight times the routes for one address in a /24, and cannot spare a trusted source.

A later look found no other way, and tried none. The enforcer has no part in what GoBGP sends a new session, so it can order that only by keeping blocks back beforehand, by withdrawal or by an export policy. Either needs a running enforcer to let them out, and takes them from a router that kept them through a graceful restart. Those are the two faults of the fix that was undone.

**Fix.** Blocks are [cut up after all](../safe-routes.md). Only trusted sources still depend on the order.

**Test.** `regressions/edges/returning_session_gets_blocks_first.py`.
