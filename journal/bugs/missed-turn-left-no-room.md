# A flood was never blocked if its sFlow agent missed one turn

**Found by** an independent, model-run test of [the fix for thin turns](sflow-thin-turn.md), which caused it.

**How it showed.** Five times a limit for two seconds got no rule when the first of its two turns was missed.

**Cause.** A backlog was kept a usual pause away from both ends of its silence. One missed turn is a silence of two pauses, so no time was left to spread it over.

**Fix.** Only the start has that margin. A turn stands for the time before it, and the turns after a backlog are rationed already.

**Tests.** `a_short_flood_is_blocked_though_one_of_its_turns_is_missed` in `crates/collect/exporters/tests/routers/piles.rs` failed on all 100 seeds before. `routers/flood_in_a_missed_turn_is_missed` shows it on real processes.
