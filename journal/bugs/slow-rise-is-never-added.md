# One protocol of a mixed flood was never added to its rule

**Found by** the project's own simulator, in seed 33023514. It is open.

**How it showed.** A flood of five protocols, at six times a limit worth 20, got a filter on four of them. Its UDP, at 1.2 times the limit on the wire, passed until the flood ended 2 s later.

**Cause.** The host has UDP of its own, so that rise took longer to become plain. A choice of protocols is made again for one second after the proof (`AGAIN`), and later only if what it leaves crosses the limit. When that second ended, the evidence for UDP was 11.6 of the 13 that it needs. One collector was dead, so a quarter of the flood was unseen, and the rest did not cross the limit.

**Why it is open.** Looking again for all eight seconds should add the protocol. But it would also take a host's own protocol that doubles in those seconds, though all that the rule leaves is seen to be under the limit. That trades a missed part of a flood for a false block, so it was not built.

**Tests.** `known_issue_a_protocol_whose_rise_...` in `crates/testing/simulator/src/staged.rs` has the dead collector as its only fault. The same flood is stopped without it, in `a_flood_of_five_protocols_that_every_collector_hears_is_stopped`. The few [mixed floods](../mixed-floods.md) that are late with no fault now have `known_issue_any_mixed_flood_of_low_worth_is_stopped_in_time_when_sampled_at_random`.
