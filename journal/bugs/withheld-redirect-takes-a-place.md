# A redirect that GoBGP did not advertise took another route's place

**Found by** reading the code, while [another miscount](upgrade-takes-redirects-off.md) was mended.

**How it showed.** Such a redirect is sent beside its filter, which is one route more than is counted. At a full edge another route was then left out, even one that spares a never-block address.

**Cause.** The extra route competed with the counted ones. Charging for it would have evicted working filters.

**Fix.** The filter keeps the counted places, and the redirect is tried only while a place outside the last tenth is free. For that, the enforcer now tells a route that GoBGP was seen to withhold from one that it lost in a restart. Otherwise a restart at a full edge would have turned redirects into filters.

**Cost.** A redirect that a policy rejected is not tried again while the edge is full.

**Test.** `a_redirect_that_is_not_advertised_takes_only_a_place_that_is_free` in crates/control/enforcer, which replaces the test that was expected to fail.
