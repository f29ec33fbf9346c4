# A hook that fell far behind was left out of step

**Found by** reading the code. It was a known issue with a test that was expected to fail.

**How it showed.** The ledger kept 10,000 events for a hook. Past that, a hook lost the ends of rules whose starts it had heard, so a pager's incident stayed open for good, and it lost the starts of rules that were still in force.

**Cause.** The queue dropped its oldest events, whatever they were.

**Fix.** The latest 10,000 events are all kept. Older ones are thinned out instead: a change goes if a later event of its rule overtakes it, and a rule that came and went goes if no hook stands between its start and its end. What is left is bounded by the rules and alerts that can be in force at once, for each hook. `status` names a hook that skips events.

A hook's real position can be ahead of its committed one. So the thinning leaves 1,000 events after each committed position whole, and a courier goes no further ahead than that.

**What no fix can give.** Every event, for a hook that may never return, needs a queue without a bound in the replicated state. `known_issue_a_hook_that_is_far_behind_still_hears_every_event` still asks for that.

**Cost.** While a hook is dead, the ledger can hold an event for each of 100,000 alerts.

**Test.** `hooks_that_are_far_behind_end_in_step_and_their_queue_stays_short` in crates/control/hooks, which failed before the fix.
