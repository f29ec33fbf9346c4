# A flood that returned to a kept rule had no time to block

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** The flood's record had no time to block, no proof and often no sources. Reading the code showed three more faults. Its page linked to the first flood's record, its incident was dated by the lull's renewal, and without a renewal the first record took its onset and lost its own sources.

**Cause.** A flood's times and size were kept only on its rule, which has them once for life. Every later record was told as a later owner's. A page guessed from the timeline whose peak the rule held.

**Fix.** An attack keeps the times of a flood that meets an operator's standing rule, and the leader commits when the last edge had its matches. Until then its outcome is `unconfirmed`. One function says whether a rule's proof is an attack's own, and records, stories and pages all ask it. A page takes its link and its peak from its attack. `Rule::inherited_at` is the one test by which hooks withhold an earlier owner's flood.

Setting the rule's own `installed_at` again would have been shorter. But the count of quiet seconds and the rule's state depend on that.

**Cost.** There is one more log entry for each such flood, and one more byte in every other record. A page waits up to 200 ms for its controller's disk.

**Tests.** `regressions/edges/flood_on_a_kept_rule_pages_nobody.py`, `a_flood_that_returns_to_a_kept_rule_has_its_own_time_to_block`, `a_flood_that_meets_a_standing_rule_is_blocked_when` and `a_kept_rules_new_record_pages_nobody`.
