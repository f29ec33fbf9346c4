# Several pollers were taken for one

An independent, model-run test of edges, hooks and alerts found this.

With eight pollers, floods at 0.85 times `blackhole_pps` were blackholed, and usual traffic at 0.65 times the limit held a rule. The same test read in the code that a dead poller could end a rule in mid-flood.

Each post was spread back only to the one before it, which was another poller's, and any post marked the second as counted.

[Pollers](../pollers.md) has the fix and its costs.

The tests are in `meter::tests` and `pollers::tests`, with `a_poller_that_stops_leaves_uncounted_just_the_rules_that_it_carried`.
