# A reload did not take effect at one second

Found by an independent, model-run test of detection. One reload took a source off `trusted` and raised a limit, and traffic that was innocent under both plans was blocked. Another split a /16 under a blocked carpet
into its two /17s, and the carpet had no filter for over 5 s. That test also guessed that two reloads in a row judge earlier traffic by the lower limit, and an independent, model-run test of the core showed it on real processes.

**Causes.** A collector took the trusted list and the routers' settings from the newest plan at once, and replicas took its limits six seconds later. A rule ends when a plan that removes its row is committed,
and replicas judged the new rows only from that plan's second. And a replica remembered only one earlier plan.

**Fixes.** A collector applies a plan to what arrives from its first second on. If a limit falls and those settings change too, no span that began earlier is judged. A replica remembers the plans within its horizon.
While a plan is coming, the rows that it makes inside a flooded target are judged by their coming limits, and both plans must allow the block.

**Considered and not built.** Ending the rule at the plan's second. Each edge checks its filters against the newest plan, and the log's old entries would replay differently.

**Tests.** The collector's `reload::a_source_gains_and_loses_its_trust_in_the_second_that_the_limits_change` and both tests in the alarm crate's `reloads.rs` failed before.
`reload_untrusts_before_new_limit` and `split_row_lets_flood_through` are right on real processes.
