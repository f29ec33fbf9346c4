# Under the package's unit, a second edit was ignored

**Found by** an independent, model-run test of everyday upkeep.

**How it showed.** A limit was raised and the controllers restarted, twice. The second edit was called stale, and a false block followed.

**Cause.** The nodes cannot write the folder, so `based-on` never moved.

**Fix.** A controller that cannot write it notes the base in `data/`. The note holds until `based-on` is written again, or a file is replaced by an older copy. A bundle's `based-on` also names the bundle's files, so another folder's bundle cannot use the note.

**Test.** `edits_count_at_each_restart_of_controllers_that_cannot_write_their_base` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/upkeep/second_edit_ignored_under_the_packaged_unit.py` is right now.
