# A kernel's counter has two ends

**Problem.** Limits apply to traffic as it is exported, and the account took nftables' counters to be in that unit. They lack [a frame's headers](bugs/frames-ended-a-rule.md), so SYNs at 1.4 times a limit read as 0.88. They count [merged segments](bugs/merged-segments-end-a-rule.md) as one packet, so a flood at 2.5 times read as 0.25. Both rules ended in mid-flood.

**Choice.** `account/src/units.rs` converts a kernel's counters as a second is read, and the rest of the account sees only the two ends. The same floods now read as 1.40, and as at most 2.9. Figures of what was dropped stay as the kernel gave them.

The replicas take the framing and the median TCP length from the flood's specimens, and keep them with its carriers, which outlive a restart of either side. With no specimens the framing is 0 to 32 bytes. A rule that only an upper end holds is lifted to look after 30 minutes.

If the export shows TCP that the filter hits, its mean length is used in place of the flood's. Otherwise exported usual traffic in full packets would be taken for trains of a finished flood's small ones, at 12 times its rate. A flood whose packets are up to 100 bytes long is taken to carry no data, for the same reason, and only trains of full segments are allowed for.

**Options that were rejected by argument.**

- IP bytes beside every sum would be exact, but add a third amount to the collectors' hottest path and to each share in the logs.
- A fixed framing had been tried, and kept innocent traffic limited for good.
- Judging sFlow in IP bytes would let small frames under a limit in bits.
- Converting each report as it comes would miss the first seconds, whose drops arrive before the first reading.

The proof that a filter misses its flood still uses the raw counters, and only their bytes for TCP. It widens a rule, so it must not rest on what the flood was once like.

**What cannot be told.** A flow record does not say whether its bytes are of frames. Trains of segments with under 61 bytes of data look like usual packets. Such a flood, if it is hidden, passes when its rule ends, until it is proved again.
