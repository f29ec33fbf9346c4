# A returning BGP session got blocks before the routes that spare

**Found by** an independent, model-run test of the connectors.

**How it showed.** After a session reset, about half of 100 never-block addresses were blocked until their sparing routes came.

**Cause.** GoBGP sends its table to a new session in no fixed order.

**Still open.** One fix was tried: while no session had a family, GoBGP was given no block of it that spared anything. That [let floods through](blocks-withheld-without-a-session.md), and is undone. Cutting blocks up around what they spare would, at eight times the routes for one address in a /24, and cannot spare a trusted source.

**Test.** `regressions/edges/returning_session_gets_blocks_first.py`, which is expected to fail.
