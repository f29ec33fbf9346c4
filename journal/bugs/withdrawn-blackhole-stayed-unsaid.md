# A withdrawn blackhole stayed on the routers, unsaid

**Found by** a model-run tester.

**How it showed.** While GoBGP was down, `withdraw` reported plain success and `explain` said "not blocked", though BIRD kept the route.

**Cause.** Only enforcers that were out of reach were named as perhaps holding an ended rule.

**Fix.** A failing edge is named too, until it has taken the end and two minutes have passed.

**Test.** `edges/withdrawn_blackhole_stays_unsaid`.
