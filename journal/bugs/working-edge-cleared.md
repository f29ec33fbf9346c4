# A working edge was cleared for one that carried nothing

**Found by** an independent, model-run test of the edges.

**How it showed.** `edge.kind` went from nftables to a BGP edge whose session lacked FlowSpec. From a second later, every packet passed.

**Cause.** The new edge was taken to have taken over once it had been given the filters.

**Fix.** The former edge keeps exactly the filters that the new one does not carry. Keeping all until every one was carried would have left withdrawn rules dropping for as long as one filter was stuck.

**Test.** `a_former_edge_keeps_just_the_filters_that_the_new_one_cannot_carry` in `crates/control/enforcer/tests/edges/truth.rs`. `regressions/edges/working_edge_cleared_for_one_that_blocks_nothing.py` is right.
