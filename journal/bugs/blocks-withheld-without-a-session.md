# Blocks were withheld from a BGP session that came back

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** With one trusted source, a router whose session returned got no block until the enforcer ran and reached the controllers. With graceful restart, BIRD lost all its blocks for up to 0.9 s at each reset.

**Cause.** [An earlier fix](returning-session-gets-blocks-first.md) took every block that spares anything out of GoBGP while it had no session. With a trusted source, that is every block.

**Fix.** That fix is undone. The misordering that it was for lasts only while GoBGP sends its table, and is a known issue again.

**Test.** `without_a_session_gobgp_keeps_every_block_for_the_routers_return` in crates/control/enforcer/tests/edges, which failed before the fix and replaces the test of the opposite. `regressions/edges/session_returns_without_blocks.py` and `graceful_restart_drops_every_block.py` show it on real processes.
