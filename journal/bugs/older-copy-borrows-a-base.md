# An older copy of a file undid a change

**Found by** an independent, model-run test of plans and restores.

**How it showed.** One operator copied `customers.csv`, a second raised a limit with `customer set`, and the first saved the edited copy over the folder's file. The reload put the old limit back, and usual traffic was blocked.

**Cause.** The base was the file `based-on`, which speaks for whatever lies beside it.

**Fix.** The folder notes which cells each pull changed, in both files. A file that lacks the latest pull's changes is offered with a base that matches no plan, whether by a reload, a restart or a bundle. A pull sets it aside, and `--force` applies it. Taking such a change back on purpose now needs `--force` too.

**Rejected.** A first line that names the plan would be exact, but scripts that read or generate the file would have to know of it, and an editor that stays open across a reload would save a stale one.

**What cannot be told.** If the change was itself an edit of this folder's file, an older copy has the same bytes as that operator's taking the edit back. It counts as an edit, and the manual says so.

**Test.** `an_older_copy_of_a_file_does_not_borrow_the_base_of_the_folder_that_it_is_saved_in` in `crates/front/floodwall/tests/folders/`, and those in `crates/base/config/src/pulled.rs`. The script is `regressions/ops/older_customer_file_undoes_change.py`.
