# A probe before a flood was taken for the service

**Found by** a model-run test of matches.

**How it showed.** After five seconds of NTP at half the limit, an NTP flood's rule was called inseparable, which can divert its target.

**Cause.** Everything in the ten seconds before a flood counted as the service.

**Fix.** What the matches hit is a service only if both ends of that past have it. Otherwise the rule is separable, and its collateral is null. A probe that lasts all ten seconds has the records of a service.

**Tests.** `a_probe_before_a_flood_is_not_taken_for_the_service`.
