# `suggest` learned a flood while its victim's row was away

**Found by** an independent, model-run test of the [earlier fix](suggest-learned-a-carved-rows-flood.md).

**How it showed.** A /32 row was removed, its host was flooded in three slices, and the row was added again. `suggest` raised the /16's `host_pps` from 200k to 1.8M.

**Cause.** A row that had once had traffic was taken to exist from then on, so its floods were left out of it alone.

**Fix.** A row's flood is also left out of a row around it in each slice in which the wider row reached half of a limit and the narrower did not. A flood's traffic must be saved in one of them.

**Cost.** A wider row that is near its limit learns nothing from the slices in which a narrower row has a flood that its own peaks do not show, as under a rule whose drops are not exported. If a row goes or returns in the middle of a flood, that one slice can still be learned, and a limit needs three.

**Tests.** `a_flood_is_left_out_of_the_row_around_its_victims_if_it_shows_only_there` in `crates/front/api`, which also checks that the wider row learns its own traffic, and `ops/suggest_learns_a_flood_while_a_row_was_away`.
