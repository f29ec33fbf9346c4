# A poller that is away is taken for a filter that misses

An independent model-run test of the fixes to matches found this. Widening by the edges' counters caused it, and no release has it. It is open.

One of two unnamed pollers was away for 25 s, and the rule took all UDP. Widening waits for 15 s, and an unnamed poller's absence takes 30 s or more to show.

The fix to try is to believe posted counters only while every poller has a name and is heard. The script `matches/dead_poller_widens_a_rule` shows the bug.
