# pmacct's sFlow got a small flood's neighbour blocked

**Found by** an independent, model-run test of the connectors, with real pmacct. A host at 0.74 times its limit was blocked while another had 2.2 times.

**Cause.** A capture showed a turn each second, and another whenever about 1,200 packets had piled up. Each sample has its datagram's time, so a turn of 1 s and one of 0.85 s in the same span held 1.85 s of traffic. The guard knew only turns that were much shorter than the one before.

**Fix.** One sum replaces that guard. A span with a large turn in it takes 1.05 s of the agent's time as evidence, and a turn that does not fit is evidence in part. Counts stay at their datagrams, and windows are partial where two large turns differ in length by over 0.3 s. Before, such a window was complete with up to 1.9 times its traffic. A stream's first turn, whose length is unknown, is taken to be as long as its second. The new tests found that it too could block.

**Test.** `turns_that_a_small_flood_brings_forward_do_not_get_its_neighbour_blocked` in `crates/collect/exporters/tests/routers/piles.rs` failed in 10 of 100 seeds. A test beside it checks that floods of two seconds are still blocked.

**What failed.** Leaving out a whole turn that could not be moved missed 2 floods in 200. A turn that had been moved to after the next one was forgotten.

**Left at the time.** The script was right once and blocked once, on a loaded machine. Captures that are replayed with pauses of up to 30 ms added put over 1.35 times the traffic into a second in 4 of 16 runs. The likely cause is that a turn which such a pause splits is taken for two small ones. That was mended later, and `a_turn_that_a_short_pause_splits_takes_its_room` passes.
