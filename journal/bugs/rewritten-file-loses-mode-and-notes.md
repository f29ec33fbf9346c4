# Rewriting a file lost its mode, its link and its notes

**Found by** an independent, model-run test of everyday upkeep, and one of the API.

**How it showed.** Under a strict umask, `customer set` left a file that the controllers could not read. A pull replaced a symbolic link. A note of two lines made `customer set` fail, and a repeated heading had one note overwrite another.

**Cause.** The mode went through the umask, the link was renamed over, and a row's cells were all written again by heading.

**Fix.** The mode is set outright, from the old file or from the folder. A link is followed. Cells that did not change are left alone, and a repeated heading is numbered.

**Test.** `a_rewritten_file_keeps_its_link_and_its_mode_under_any_umask` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `notes_that_are_put_back_stay_as_they_were` in `crates/base/config/src/customers` fails without the fix. `pull_breaks_symlink.py` and `customer_set_and_notes.py` are right now.
