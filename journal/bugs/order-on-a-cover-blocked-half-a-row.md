# An order on a cover got half of its row blocked

**Found by:** An independent, model-run test of nested rules, covers and the budget. Reading the cause showed the blackhole.

**How it showed:** With a full budget, an operator added `tcp dst-port 23` to a /30 cover. Two other hosts' rules gave way to a /17 on all UDP. Such a cover could also be blackholed for its size, which no cover may be.

**Cause:** An order changes a rule's origin, and only the origin said what was a cover. The floods inside claimed new places.

**Fix:** `Ledger::is_cover` holds under orders too, for as long as the rule has its floods' matches. A flood that only the order matches gets its own rule if there is room, since the order may end first.

**Test:** `the_floods_inside_a_cover_need_no_new_place_when_an_operator_adds_to_it` and `an_order_does_not_let_a_cover_grow_into_a_blackhole` in `crates/control/rules/tests/lifecycle/cover_terms.rs`, and `regressions/rules/order_on_a_cover_blocks_half_the_row.py`.
