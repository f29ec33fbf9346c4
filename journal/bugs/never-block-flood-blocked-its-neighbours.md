# A flood on never-block addresses blocked only their neighbours

Found by an independent, model-run test of detection. 2.1 times a /24's limit went to 14 never-block addresses. The /24 got a rule that spared them, dropped none of the flood, and cut off the rest.

**Cause.** The detector did not know the never-block list, and a controller refuses only a target that is spared whole.

**Fix.** Never-block ranges are left out of the targets around them, and of those rules' readings. Their traffic is tested by itself against the same limit. A proof of that names the busiest range as its target,
so controllers raise the alert that they have for any spared target, and no stored type changes.

**Test.** `width::a_flood_on_never_block_addresses_is_reported_under_their_range_and_blocks_no_neighbour` failed before. On real processes `never_block_flood_blocks_neighbours` gives no filter, and an alert for the /28.
