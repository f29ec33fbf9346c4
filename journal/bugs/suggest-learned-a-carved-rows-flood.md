# `suggest` learned a flood once its victim had a row of its own

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A host was flooded in three slices, and then got a /32 row. `suggest` raised the /16's `host_pps` from 200k to 1.8M.

**Cause.** An attack was given to the row that covers its target today, and its traffic to the row of that time.

**Fix.** A row's floods are also left out of the rows around it, up to and including the first slice in which it has saved traffic of its own.

**Cost.** If a nested row's first traffic in the period is a flood, the rows around it learn nothing from that slice.

**Tests.** `a_flood_is_left_out_of_the_row_around_its_victims` in `crates/front/api`. It also checks that the wider row learns beside an older row's flood.
