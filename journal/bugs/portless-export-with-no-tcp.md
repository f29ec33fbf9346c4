# A router with no ports and no TCP got a rule on fragments alone

**Found by** an independent, model-run test of the connectors, with `softflowd -T proto`. The UDP flood passed under its rule.

**Cause.** UDP with both ports zero was a later fragment until the router had also given TCP no ports.

**Fix.** A flow cache has no ports until it has given one. Real fragments come with first fragments, which have them. An sFlow sample says for itself whether it is a fragment, and is no longer corrected.

**Test.** `udp_is_no_fragment_from_a_flow_cache_that_has_never_given_a_port` in `crates/collect/exporters/tests/routers/oddities.rs`, which failed before.
