# An upgrade withdrew working redirects from routers that had room

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** Under 0.4.0, 70 redirected hosts took 70 of 100 routes. After the upgrade the router had 50, and 20 floods passed.

**Cause.** [An earlier fix](redirects-counted-short.md) charged a redirect for its own route and for its filter's, though it replaces them.

**Fix.** A filter is charged the larger of the routes that it sends and those that it would send as a filter.

**Test.** `a_redirect_takes_the_places_of_its_filter_and_no_more` in crates/control/enforcer, which failed before the fix, and `regressions/edges/upgrade_takes_redirects_off_the_routers.py`.

A redirect that GoBGP does not advertise was still counted short, and was [mended later](withheld-redirect-takes-a-place.md).
