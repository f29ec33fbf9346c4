# An export policy and many sessions stalled the edge

An independent, model-run test of edges, hooks and alerts found this.

With 400 sessions, 2,500 routes and a policy that only set a local preference, a new flood was not blocked in 30 s.

Each reading listed every route for every session, and changes waited for it.

One session now stands for all that a policy cannot tell from it, by their neighbour sets, AS numbers, local address and families. After 200 ms a reading leaves the other sessions to the next, and their routes count as unsent until then.

The script is `edges/export_policy_stops_the_edge`.
