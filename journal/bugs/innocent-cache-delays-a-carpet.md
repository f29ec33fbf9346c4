# Innocent traffic in a flow cache delays a prompt carpet

Found by an independent, model-run test of detection. A /24's innocent traffic passes a cache of one second, and a carpet on 30 hosts passes only a prompt router. It is blocked after about 1.4 s, where version 0.4.0 took 0.6 s.

**Cause.** Since [time that nobody saw](time-that-nobody-saw.md), a cache that carries a /24's traffic is taken to hold as large a part of a flood, for a whole second.

**It stays open, because two promises meet here.** Until that cache exports, the carpet has the same records as floods at twice the limit on those 30 hosts, of which nine tenths pass the cache.
Those must get only their own addresses, and the carpet should be detected within a second. Whatever blocks the carpet in time blocks the other's /24 falsely.
A false block is worse than a block that is late but inside three seconds, so the wait was not undone. The interface also lets a wide rule wait for a late exporter that has carried its target.

**Tests.** In `caches.rs`, `floods_on_single_addresses_get_no_wider_rule_when_most_is_in_the_cache_of_their_subnets_traffic` plays the host floods, and passes.
`known_issue_a_prompt_carpet_is_detected_within_a_second_...` plays the carpet, and so does `regressions/detect/innocent_cache_delays_prompt_carpet.py` on real processes.

This ended with [the new choice of a rule](../choosing-a-rule.md), and Rust tests have replaced the script.
