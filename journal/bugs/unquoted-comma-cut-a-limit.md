# An unquoted comma still cut a limit in two

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Before a column of notes, `1500,000` was 1,500 pps, and 50 kpps was blocked. `1,5m`, `200, 000`, `2,50,000` and `rate-limit 1,5G` were cut too.

**Cause.** The [earlier guard](limit-read-a-thousand-times-low.md) looked only at a cell of up to three digits, did not trim the next, and knew few spellings of a rate.

**Fix.** It also looks at an action's rate, asks the parser of rates whether the note is one, and refuses a note of `000` after any bare number.

**Cost.** A file with such a note must give the limit before it a unit.

**What cannot be told.** `250,500` under `host_pps,hold`, `86,400` under `hold,Notes` and `1500,100` under `host_pps,Notes` are two good cells each, and working files look so. They are read as two, as `a_hold_beside_a_short_number` asserts.

**Test.** `a_number_whose_second_half_lands_in_the_notes_is_refused` in `crates/base/config` failed first.
