# An older copy undid a large sync

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One sync made 110 changes, and the next removed one of its last rows. A copy from before both then reloaded, and 59 customers went. A copy also passed after a row had been removed, added again and given its former limit.

**Cause.** A change vouches for a file only if its value is new. That was judged from the noted changes, which were the first 100 of a pull and lacked the cells of removed rows.

**Fix.** The folder keeps a digest of every value that has gone, apart from the changes. The 100 changes that it keeps of a larger pull are spread over all of it.

**Cost.** The file `pulled` grows by 8 bytes for each such value, up to 8 MiB. A copy still passes if later plans have taken back every one of the 100 kept changes and added nothing new.

**Tests.** `taking_back_either_end_of_a_large_pull` and `a_row_that_is_added_again` in `crates/base/config`. Both failed first, and both also check that a plain edit passes.
