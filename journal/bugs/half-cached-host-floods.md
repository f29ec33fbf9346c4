# Host floods that were half in a flow cache got their /24

Found by an independent, model-run test of detection. Ten hosts got 2.05 times their limit, half through a prompt router and half through a cache of one second.
Their /24 was blocked at 0.87 s, just before the cache's first records. Version 0.4.0 blocked only the hosts.

**Cause.** A host was on course only if its rate would prove a flood within 2.3 s, and the prompt half alone never would. A cache was allowed for only if the /24's own records showed it.

**Fix.** In a flood's first 1.2 s, a host that is at its limit, give or take chance, is on course too. After that the caches have exported, and the usual test decides.

**A wrong guess.** A host's rate was first taken over the time since its record arrived, and the flood's age from its median arrival alone. Both were too long when the first half came from a scanned cache too.

**Two promises meet here.** Until the cache exports, these floods have the same records as a carpet whose hosts are just at their limit, which should be detected within a second. A false block is the worse fault, so the carpet waits.
Three carpets in `width.rs` that took under a second now take about 1.2 s, 1.2 s and 2 s. Their bounds were raised at first, which a second reader ruled out. Each now has its own `known_issue_a_carpet_whose_hosts_...` with the old 1,000 ms, and the ordinary test holds their width and the three seconds.

**None of the three can pass without a wider rule.** The interface says both that "a flood on one address gets that address even where it lifts its /24 too" and that twice a subnet's limit is "detected within 1 s of onset".
`width::host_floods_that_look_like_those_carpets_...` takes each carpet and adds a cache of one second, 50 ms away, that brings every host to 2.05 times its limit. None of its records arrives in the first 1,020 ms, so the detector has the same input in both.
The interface lets a wide rule wait only for exporters that carried the target before, which would allow the /24 there. But that drops the traffic of innocent addresses for a minute or more, and the wait costs the carpet a second at most.

**Open.** If an unseen cache holds so much that the rest leaves each host under its limit, the /24 is still blocked. Only making every carpet wait for over a second would mend that. `known_issue_floods_on_single_addresses_...` shows it.

**Tests.** `caches::floods_on_single_addresses_get_no_wider_rule_when_half_is_in_a_cache_that_nothing_shows` failed before. The property for caches in `reference.rs` now also plays each network with no cache in its ordinary traffic.
`regressions/detect/host_floods_half_cached_block_subnet.py` is right on real processes.
