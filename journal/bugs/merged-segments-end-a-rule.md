# A rule ends in mid-flood, since nftables counts merged segments as one packet

**Found by** an independent, model-run test of the connectors.

**How it showed.** The edge's device had receive offload, and sFlow sampled behind it. A TCP flood in trains of ten segments ran at 2.5 times `host_pps`. Its load was given as at most 0.25, and its rule ended after 60 s (2 of 2 runs). With no offload the load was 2.5, and the rule stayed.

**Cause.** The account believes a counter's packets as an upper bound, although these averaged 14,600 bytes. The proof of a miss allows for that with `may_count_fewer`, and `second.rs` does not.

**Fix.** A kernel's counter [has two ends](../kernel-counters.md).

**Tests.** `trains_of_merged_segments_hold_a_rule` and `edges/merged_segments_end_a_rule_in_mid_flood`.
