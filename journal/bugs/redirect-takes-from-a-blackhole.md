# A wider redirect takes traffic from an automatic blackhole

**Found by** an independent, model-run test of the connectors.

**How it showed.** A /24 was redirected, and one host in it was blackholed for its flood's size. The flood was dropped, but the host's other traffic went to the scrubber, though the rule said that all of it was dropped (2 of 2 runs).

**Cause.** An automatic blackhole's FlowSpec routes are only its flood's matches, and a router applies FlowSpec before it looks up the blackhole route.

**Fix.** Where a blackhole and a redirect overlap, the narrower destination gets one route that drops all traffic, in place of its other routes. That also mends the reverse, in which a redirected host took its traffic out of a wider blackhole. A diversion by a unicast route already gave way there. An edge that has no blackhole routes goes on filtering only the flood.

A route with no action would leave the packets to the blackhole route. But a router that lacks that route would then pass the wider flood unscrubbed.

If a full edge has no place for the blackholed rule's filter, the redirect still takes its traffic, and the rule is now `pending`.

**Cost.** It takes no place, since the route has one of the filter's own. A host that is diverted inside a blackhole is no longer scrubbed.

**Tests.** `a_wider_redirect_takes_nothing` and `however_they_nest_no_redirect`, which also holds that nothing outside a blackhole changes. `a_blackhole_in_a_redirect` runs GoBGP and BIRD.
