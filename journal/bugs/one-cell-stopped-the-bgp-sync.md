# One customer's cell stopped the BGP sync

**Found by** a model-run tester.

**How it showed.** A reload accepted `64500:2, 64500:3` as a `community`, and no customer's prefixes were followed from then on.

**Cause.** The sync had a reader of its own, which knew only spaces, and its error ended the round.

**Fix.** These cells are split as `communities` is. A word that cannot be read is left out, and its customer loses no row, since its routes are not known. `check`, `reload` and the sync name the word. A record of absences that cannot be read or written now holds up only removals, too.

**Test.** `a_word_that_cannot_be_read_costs_nothing_else_and_keeps_its_customers_rows`, and `regressions/ops/one_customers_cell_stops_the_feed.py`.
