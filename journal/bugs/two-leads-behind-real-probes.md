# Two leads that were confirmed and are still open

**Found by** an independent, model-run test with real probes. We reproduced both, and kept no fix.

**A move off a slow path.** An export that took 2 s to arrive, with no `path_delay_ms`, had its records placed 2 s late. It then moved to a quick path. With the same address nothing was blocked, at the same collector or another. With a new address, the old stream's last two seconds and the new one's first lay on one another, and 0.7 times a limit was blocked.

The two streams share no record, and two routers with those clocks that each carried 0.7 times a limit would send the same bytes, but for the sequence that runs on. Joining them by that would need a new mechanism across collectors. The quickest datagrams are specified to take 20 ms unless a delay is configured, so the setting is the cure today. `routers/move_off_a_slow_path_blocks` showed it, until [that mechanism was built](../declared-routers.md).

One attempt took no evidence from a new stream's first two seconds. It was dropped on review, since it hides any short flood behind a new router, and cures only delays of up to two seconds.

**Whole seconds after a slipped scan.** `softflowd -A sec` sent a flood of two seconds as one record with ends two seconds apart, which may have lasted three. One of its scans had come 0.7 s late. In a replay, the two floods after that were evidence for 221 of 800 packets, where the others were for 533. By reading, the pause leaves room for a step back of a second, so the flow may have lasted four seconds, which is just at the limit.

Believing such a flow would risk the false blocks that the rule is there for. Flow times in milliseconds, which the manual's settings give, do not lose the first of those seconds. `routers/whole_second_flood_after_a_slipped_scan` replays the capture.

Two changes were tried on that replay. Counting the second of rounding in the flow's length raised the evidence only to 252 packets. Leaving flows in whole seconds unfenced raised it to 533, but after a real step back such a flow would lie on its own earlier record. Both were dropped.
