# A poller that was away was taken for a filter that misses, or for a flood's end

An independent model-run test of the fixes to matches found this. No release widened by counters, but 0.6.0 also ended rules.

One of two unnamed pollers was away for 25 s, and the rule took all UDP. So it did with named pollers if the enforcer restarted. Behind routers that hide their drops, the rule ended in mid-flood after such a restart, or when one of thirty unnamed pollers died.

Widening waits for 15 s, and an unnamed poller's absence took 30 s to show, or never showed among many. The enforcer knew its pollers only in memory.

A count is now [complete](../pollers.md#when-a-count-is-complete) only while every known poller posts. The enforcer saves its pollers, and controllers doubt one that comes back knowing fewer.

The tests are in `pollers::tests`, with `a_poller_that_stopped_is_still_missed_after_a_restart`, `an_enforcer_that_has_forgotten_a_poller_proves_neither_a_miss_nor_quiet`, and the scripts `matches/dead_poller_widens_a_rule` and `edges/restart_forgets_a_dead_poller`.
