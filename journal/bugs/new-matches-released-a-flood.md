# New matches let a stopped flood through

**Found by** the seeded simulator.

**How it showed.** A match on SYNs became two ranges of ports with gaps, a match on a mimic went while the edges hid its traffic, and an edge exchanged its matches for a new leader's. Each flood passed for 0.2 to 0.5 s.

**Cause.** Any search could give matches up, also on samples from before the edges hid the flood. An edge compared generations and not selectors, so it took a committed rival for the filter that it had.

**Fix.** [An answer to a leak only adds](../matches-that-leak.md#the-rules-in-use), and a match is narrowed only while its traffic is in the export. An edge keeps the selectors that a commit overlooks, and the leader adopts them by their warrant. A flood that changes between its last samples and a narrowing still passes until it is followed.

**Tests.** `crates/shard/alarm/tests/detection/narrowing.rs`, `a_rivals_choice_that_an_edge_has_in_force_is_added_to_the_rule_unless_that_has_narrowed_since`, the enforcer's `an_edge_keeps_the_first_fingerprint_of_a_generation_and_takes_a_later_one_ahead_of_its_commit`, and seeds 5000500284 and 5000500904.
