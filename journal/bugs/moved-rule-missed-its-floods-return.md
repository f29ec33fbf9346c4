# A rule that had just changed shards missed its flood's return

**Found by** an independent, model-run test of detection.

**How it showed.** A reload moved twenty /24s in their rules' 57th quiet second. Eight rules ended 1.45 to 2.55 s after their floods had come back. With a flow cache that held a pulse across the move, 7 of 12 ended 22 s into a flood.

**Cause.** A shard reports a ruled flood's return only if it takes the target to be quiet. A target that arrived with a rule was taken to be flooded for seven seconds, so only the readings could hold its rule. Those are two seconds behind, and the new shard makes none for the seconds before the move.

**Fix.** A target that is first watched with a rule starts as quiet, as one already did after a replica's restart. If its flood is on, one crossing says so.

**Test.** `pieces::a_flood_that_returns_is_reported_at_once_by_the_shard_...` failed before. The scripts are `rules/moved_rule_ends_though_its_flood_is_back` and `rules/moved_rule_ends_in_mid_flood_behind_flow_cache`.
