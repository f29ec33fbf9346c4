# Merged TCP segments passed an installed filter, and then ended its rule

**Found by** a model-run tester.

**How it showed.** At an nftables edge with receive offload, a flood in trains of ten 80-byte segments got the match `tcp length 80` and passed whole for 7 s. Once it was dropped, it read as 0.25 times its limit, and its rule ended as quiet.

**Cause.** The kernel's hooks see a train as one packet of 440 bytes. The account took segments of up to 100 bytes to carry no data, and so never to be merged.

**Fix.** The enforcer [reads how many segments its kernel has merged](../merged-segments.md). It widens a match whose flood comes in trains, and tells the account that short segments may be merged there.

**Test.** `a_match_takes_longer_packets_only_if`, `short_segments_are_taken_to_have_data`, `edges/merged_segments_pass_a_new_filter` and `edges/small_merged_segments_end_a_rule`.
