# A returning BGP session got blocks before the routes that spare

**Found by** an independent, model-run test of the connectors.

**How it showed.** After a session reset, about half of 100 never-block addresses were blocked until their sparing routes came.

**Cause.** GoBGP sends its table to a new session in no fixed order.

**Fix.** While no session has a family, GoBGP is given no block of it that spares anything. Those follow within a second of the session, or when the enforcer next runs. This does not help a router that returns while another's session stays up, which is a known issue. Cutting blocks up around what they spare would, at eight times the routes for one address in a /24, and cannot spare a trusted source.

**Test.** `without_a_session_gobgp_has_no_block_that_it_could_send_ahead_of_what_that_spares` in crates/enforcer/tests/edges, which failed before the fix, and `regressions/edges/returning_session_gets_blocks_first.py`.
