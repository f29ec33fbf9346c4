# A router with no ports got its UDP floods blocked as fragments only

**Found by** an independent, model-run test of routers and their export. The installed filter would have let the flood pass.

**Cause.** UDP with both ports zero is how a cache reports a later fragment.

**Fix.** If a stream has given no port for ten seconds, and its TCP has none either, its UDP is plain UDP (`exporters/src/ports.rs`).

**Test.** `udp_with_no_ports_is_a_fragment_unless_its_router_gives_tcp_none_either` in `crates/collect/exporters/tests/routers/oddities.rs`.
