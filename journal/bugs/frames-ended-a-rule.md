# A rule ends in mid-flood, since the export counts frames and nftables does not

**Found by** an independent, model-run test of the connectors.

**How it shows.** sFlow samples behind an nftables edge, and a row's action is a rate limit. A flood of bare SYNs goes on at 1.17 times its limit in packets. Its load is given as at most 0.84, and its rule ends after 60 s (in every run). With a plain drop, bare SYNs at 1.4 times a limit in bits read as 0.88, and their rule ends too.

**Cause.** The most that can have passed a rate limit is its rate over the exported bytes. Those are frames of 64 bytes, of which the kernel charges 40. So three eighths of what passed are taken for exported drops. Likewise a limit in bits is crossed by frames, and the drops are counted without their framing.

**A fix that was undone.** Behind a kernel's edge, 52 bytes of each exported packet were taken to pass a rate limit free. The flood then read as 1.16, and kept its rule. But another independent, model-run test sampled ahead of the edge, and innocent small packets at 0.75 and 0.85 times the limit stayed rate-limited for good. That is worse than a gap which closes by itself. A right fix needs each router's unit in the readings.

**Fix.** The replicas tell [the framing of the flood's own samples](../kernel-counters.md).

**Tests.** `as_many_frames_may_pass_a_rate_limit`, `drops_that_are_over_a_limit_in_frames` and `edges/small_frames_end_a_rule_in_mid_flood`.
