# Host floods blocked their subnet when their cache had a quiet collector

Found by an independent, model-run test of routers and detection. Floods on eleven hosts came through an sFlow router and two caches, each at its own collector, and every /24 was blocked.

**Cause.** A collector with nothing to say counts as behind between its heartbeats. Its part of a flood was then taken to have been seen up to its last alarm, with no allowance for what its routers still held.

**Fix.** Lags and caches are allowed for in the same way at every collector, whether or not it is behind.

**Tests.** `caches::floods_on_single_addresses_get_no_wider_rule_when_their_cache_has_a_quiet_collector_of_its_own` fails without it. The script is `caches_at_other_collectors_widen_block`.
