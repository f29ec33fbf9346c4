# An sFlow agent's first turn at a collector hid a flood

**Found by** an independent, model-run test of the fix that let a first turn stand for a second. 0.4.0 blocked both floods.

**A new agent.** Behind a 250 ms timer, the rest of the first second was no evidence, so twice a limit of worth 20 was missed. Now, once the second turn has ended, the first stands for as long as its samples took at that turn's rate, and no less than that turn. pmacct's long first turn is still seen to be long, which the earlier guess of equal lengths missed. The second turn is still lost, so a burst of one second can be missed. If other traffic leaps in just that turn, the first is taken for too short, as in 0.4.0.

**Test.** `a_flood_of_few_samples_is_blocked_in_an_agents_first_seconds` in `crates/collect/exporters/tests/routers/piles.rs` failed before. The script is `routers/new_agents_first_second_hides_a_flood`.

**A restarted collector, which is still open.** Turns of 200, 400 and 200 samples at a worth of 200 are missed if the collector restarts after the first: `routers/restart_between_turns_hides_a_flood`.

**The same bytes.** The new process hears a first turn of 400 samples 0.7 s after its start. That is this flood, or a host at 0.75 times a limit of 533, whose former turn left just before the restart and lies in the same span. Only the limit and the former turn differ, and the code that judges turns has neither. No fixed part serves both: the flood needs over half of the turn, and the innocent host has room for under a third.

Telling them apart needs a detector that never adds two processes' turns together, which was not built. Each case needs a restart in a particular second. The false block cuts a customer off for a rule's lifetime, and a flood that lasts is blocked by its next turn, so the side that blocks nothing stays.

One attempt believed the first turn, and placed it a second after the process's start, where no span holds the former turn. It was dropped on review, since it moves samples by up to a second, into the wrong window and into the span of the next turn.
