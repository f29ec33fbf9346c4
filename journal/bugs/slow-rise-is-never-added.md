# One protocol of a mixed flood was never added to its rule

**Found by** the project's own simulator, in seed 33023514. It is mended.

**How it showed.** A flood of five protocols, at six times a limit worth 20, got a filter on four of them. Its UDP, at 1.2 times the limit on the wire, passed until the flood ended 2 s later.

**Cause.** The host has UDP of its own, so that rise took longer to become plain. A choice of protocols is made again for one second after the proof (`AGAIN`), and later only if what it leaves crosses the limit. When that second ended, the evidence for UDP was 11.6 of the 13 that it needs. One collector was dead, so a quarter of the flood was unseen, and the rest did not cross the limit.

**Why it stayed open at first.** Looking again for all eight seconds should add the protocol. But it would also take a host's own protocol that doubles in those seconds, though all that the rule leaves is seen to be under the limit.

**Fix.** [The choice](../choosing-a-rule.md) keeps under suspicion only the classes that had begun to rise by the time of the proof, and takes each once its rise is plain. A protocol that doubles later is not among them.

**Tests.** `a_protocol_whose_rise_is_plain_only_after_a_second_is_added` in `crates/testing/simulator/src/staged.rs` has the dead collector as its only fault. The seed itself is in `failed-seeds.txt`.
