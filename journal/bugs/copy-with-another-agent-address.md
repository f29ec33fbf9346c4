# An sFlow copy with another agent address counted twice

**Found by** an independent model-run test of routers' exports.

**How it showed.** Complete windows held 200%, and a host at 0.75 times its limit was blocked.

**Cause.** Agent addresses were compared as if they were times, so every match counted against a link.

**Fix.** Two agent addresses whose uptimes are within a second are linked by a random order, like any exports with no times.

**Test.** `samples_under_two_agent_addresses_are_copies_if_their_uptimes_agree` in `crates/collect/collector/tests/streams/unequal.rs`.
