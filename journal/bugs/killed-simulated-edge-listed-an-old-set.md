# A simulated edge that was killed came back without its newest filter

**Found by** independent, model-run soak tests.

**How it showed.** An enforcer was killed within a second of a new filter or a widening. For 0.1 to 0.2 s after its restart it listed the older set, so the simulated routers let the flood through. A real nftables edge had no gap, since the kernel keeps its filters.

**Cause.** A simulated edge restarts from its disk. It saves a committed set after 0.2 to 1 s, and it answered at once with what it had saved.

**Fix.** After a start, its listing waits until a majority of the controllers have sent the rules, for one second at most. Saving before listing was not chosen, since a slow or full disk must not delay a block. In the soak with `--seed 14 --faults machine`, filters left a listing and came back 80 times before the fix, and never after it. That is one run each.

**With no controller in reach,** the listing still lacked the filter. Appending each change to a file would have given every enforcer a write for each block, and a log to compact. But only a listing shows what a simulated edge has. So a listing that differs from the last is first written whole to an unsynced file, for which it waits 50 ms at most. A power cut may lose that file, as it does a real edge's filters.

**Tests.** `a_killed_enforcer_catches_up_before_it_lists_its_filters` and `a_simulated_edge_that_is_killed_with_every_controller` in `crates/control/enforcer`.

**A false alarm beside it.** The soak's checker reported lapses with `--seed 14 --faults machine` and `--seed 23 --faults rough --long`. In both runs an operator had withdrawn the rule. The withdrawal reached the edge 20 s later through a cut, or 24 s later through a slow commit, when its 12 s of suppression were over. The next rule came within 0.3 s. The checker now gives that rule the 3 s of any new block. It still reports a lapse when that rule is cut out of the record.
