# A paused leader reopened a resolved incident

**Found by** reading the code, and then shown by a new test.

**How it showed.** The leader was paused as its message waited for the edges. Its successor sent the start and the end. The old leader then woke and sent the start again, so the PagerDuty incident stayed open.

**Cause.** It checked that it led before a wait of up to three seconds, and not after it.

**Fix.** It checks again, by a read that needs a majority, just before it sends. A pause between that check and the send can still do the same, and no sender can rule that out. A JSON receiver knows such a repeat by its `id`.

**Test.** `a_leader_that_is_paused_as_it_waits_for_the_edges_does_not_reopen_a_resolved_incident` in crates/front/floodwall/tests/hooks.rs, which failed before the fix.
