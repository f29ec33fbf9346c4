# A wider redirect takes traffic from an automatic blackhole

**Found by** an independent, model-run test of the connectors.

**How it showed.** A /24 was redirected, and one host in it was blackholed for its flood's size. The flood was dropped, but the host's other traffic went to the scrubber, though the rule said that all of it was dropped (2 of 2 runs).

**Cause.** An automatic blackhole's FlowSpec routes are only its flood's matches, and a router applies FlowSpec before it looks up the blackhole route.

**Fix.** None has been tried. It takes a further route for the host that comes and goes with the wider redirect, and no flood passes meanwhile.

**Tests.** `known_issue_a_wider_redirect_takes_nothing` is expected to fail.
