# A share that an edge showed later excused its earlier silence

**Found by** the project's own simulator, seed 3021000041.

**How it showed.** An enforcer lost power 200 ms after taking a filter, and its routers went on dropping two thirds of the flood. A controller restarted meanwhile and became the leader. The enforcer came back 13 s after the flood, and the rule ended 55 s after the flood.

**Cause.** A restarted controller knows from the ledger which edges have shown no share of a flood. The edge left that list once it had reported a whole second, with a share of nothing, since the flood was over. The controller then valued the 23 s of its silence by that share too, and they turned quiet. A controller that has heard the rule's whole life judges each silence by what was known when it began.

**Fix.** A restarted controller remembers until when the ledger listed an edge, and a silence that began by then stays in doubt.

**Test.** `an_edge_that_returns_after_the_flood_shows_nothing_of_what_it_dropped_while_unheard`, seen to fail first: the rule went 33 s after the edge's return.

**Not chosen.** Doubting every silence that has ended needs no memory, but restarts the count whenever an edge with a known share returns.
