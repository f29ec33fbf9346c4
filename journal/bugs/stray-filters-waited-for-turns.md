# Among many edges, a stray filter outstayed its ten seconds by minutes

**Found by** a model-run review of the code.

**How it showed.** It was not run. A dismissal waited for a round of turns, which is 13 s with 400 edges and 63 s with 2,000, and could take three.

**Cause.** Edges listed all of their orphans only in turns by the clock.

**Fix.** The leader [asks an edge for its list](../orphans-in-turns.md#asking-in-place-of-turns) when its sample shows something new.

**Test.** `among_2000_edges_every_orphan_is_settled_in_time_and_none_that_one_edge_would_have_saved_is_dismissed`, and `among_thousands_of_edges_one_lists_a_sample_of_its_orphans_until_it_is_asked_for_all`. No run on real processes has had that many edges.
