# Three changes to the nftables table were never undone

**Found by** an independent, model-run test of the edges.

**How it showed.** Two chains made by hand stopped every later block. A base chain with another priority left no filter, and `policy drop` stayed and dropped everything.

**Cause.** The enforcer mended only the kinds of change that it knew of.

**Fix.** A table that holds anything of a form that no enforcer makes is replaced whole, in one batch.

**Test.** `whatever_is_done_to_the_table_is_undone_and_other_tables_are_left_alone` in `crates/control/enforcer/tests/edges/nftables.rs` has those three changes and a map. `regressions/edges/nftables_changes_that_are_not_undone.py` is right.
