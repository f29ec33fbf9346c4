# A large burst after an sFlow agent's usual pause was missed

**Found by** reading the guard against crowded turns for its opposite input.

**Cause.** A burst of 3,000 samples a second has 60 in its first 20 ms. After a quiet agent's pause of a second, those passed for a timer's turn that stood for that whole second, and most of the burst was then no evidence.

**Fix.** A turn has not piled up if twice its samples follow within 200 ms, unless its agent has sent another large turn in the last three seconds. That exception keeps the guard for a timer that quickens in a flood.

**Test.** `a_large_burst_after_an_agents_usual_pause_is_blocked` in `crates/collect/exporters/tests/routers/agents.rs` missed the burst in 7 of 60 seeds.
