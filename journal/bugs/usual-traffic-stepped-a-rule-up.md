# Usual traffic stepped a rule up to a blackhole

**Found by** an independent, model-run test with real packets and GoBGP.

**How it showed.** A /16 with no flood had an order on `tcp dst-port 23`, and got one on the signature `ntp`. Neither hit a packet, and 0.7 s later the /16 was blackholed. A flood of 170 pps was blackholed at a size of 280, with the usual UDP that its fingerprint spared. And a host whose blackhole had just been withdrawn got another from a harmless order.

**Cause.** A flood's size was all traffic of every class that any match touched, over the target's last ten seconds, whichever rule had stood then.

**Fix.** The size is what the rule hits, since it began, in the classes of a proved flood or of an order that follows the row. Traffic beyond a limit that the flood has crossed counts too, so that a flood cannot put off its step by changing its shape. An ordered diversion hits everything, so it steps further only while the target is over a limit.

Replicas and counters do not tell two matches of one class apart. So what a `--drop` order hits still counts if a flood, or an order that follows the row, is in the same class. That traffic is being dropped in any case.

**Cost.** An order on a running flood steps up about five seconds after it is given, where it did so at once.

**Tests.** `only_what_an_order_that_follows_the_row_hits_steps_its_rule_up`, `what_a_fingerprint_spares_adds_to_its_floods_size_only_beyond_the_limit` and `a_withdrawn_rules_drops_do_not_step_the_next_rule_up`.
