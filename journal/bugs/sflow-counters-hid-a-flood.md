# A datagram of counters was taken for a thin sFlow turn

**Found by** an independent, model-run test of the fixes for agents that send in turns. 0.4.0 blocked the flood.

**How it showed.** An agent on a one-second timer sent only interface counters 0.7 s after a flood's first turn. Twice a limit for two seconds was never blocked, and its windows were partial.

**Cause.** Every datagram was a turn. One with no samples was a thin one, so the flood's host owed samples, and its next turn was doubted.

**Fix.** A datagram with no samples is no turn until the next turn is due, to within 50 ms. Then it still is one, since an agent that holds a whole turn over may send its counters on time.

**Tests.** `a_datagram_of_counters_between_two_turns_hides_no_flood` in `crates/collect/exporters/tests/routers/piles.rs` failed before. `a_turn_with_only_counters_may_have_been_held_over` guards the other side. The script is `routers/counter_datagram_hides_a_flood`.

**What failed.** Passing over empty datagrams after an empty turn too made a steady agent's first samples no evidence in one seed.

**Frequent counters.** The tester also saw misses with counters at random times, twice a second, in 0.4.0 as well. They had [another cause](counters-between-turns-blocked-a-steady-host.md).
