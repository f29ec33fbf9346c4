# A new leader paged before its edges had reported

**Found by** an independent, model-run test of upgrades and restores.

**How it showed.** In the first second after an upgrade or a restore, PagerDuty got a critical "Not blocked, since no edge has its rule yet" for rules that the kernel had held throughout. That happened in 7 of 7 runs with an nftables edge.

**Cause.** A message waited for the edges only within three seconds of its event. A rule that is told again has an old event, so the new leader judged it before any edge had reported.

**Fix.** A message also waits during the first three seconds of a controller's lead. In the first version a deposed leader went on waiting, and sent a stale page when it next led. An independent, model-run test of the fix found that, and the wait's end is now fixed when it begins.

**Cost.** A true page about an older rule that no edge has can come up to three seconds later after a failover.

**Tests.** `edges/deposed_leader_sends_a_stale_page`, and `ops/upgrade_pages_that_no_edge_has_a_rule`. The latter was wrong before the fix and right after it, from 0.4.0, from 0.6.0 and after a restore. Both are timed, since they depend on what happens within those seconds.
