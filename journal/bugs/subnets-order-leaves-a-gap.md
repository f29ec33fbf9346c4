# An order on a subnet leaves a gap for one host's flood

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Behind an edge that counts its drops and does not export them, 800 kpps to one host passed for 0.4 s when an order on its /24 ran out. The limits were 200 kpps for a host and 1 Mpps for a subnet.

**Cause.** The order has one counter. The same packets spread over the /24 give the same count, and are owed no rule.

**Fix.** There is none. Keeping the order would block a subnet that is under its limit, and lifting it is the only way to see which it is.

**Test.** `rules/subnet_order_ends_over_a_hosts_flood` holds the three seconds that a block may take from its export. `a_subnets_order_ends_on_time_though_its_counter_is_over_the_limit` holds the other side.
