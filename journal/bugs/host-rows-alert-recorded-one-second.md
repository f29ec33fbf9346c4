# The alert of a host with its own row recorded one second of its flood

**Found by** an independent model-run test of the core.

**How it showed.** A `/32` row had `host_pps` of 3M, and got 1.5 Mpps for 20 s. The built-in limit on its subnet raised an alert, whose complete record said 1 to 2 s and under 2 M of 30 M packets. Its live load was 0.6 throughout.

**Cause.** Such a row is its own host, subnet and prefix, and the detector holds it to the tightest of those limits. The proof names the level `host`, and the record took only that level's limit.

**Fix.** The record takes the limit from the same function as the detector. It costs nothing.

**Tests.** `the_alert_of_a_host_that_is_its_own_subnet_has_every_second_over_the_subnets_limit` fails without the fix.
