# A panic was taken for a damaged disk

**Found by** a model-run review of the code.

**How it showed.** A panic in a converter or in the archive's own code set a sound database aside, and the node started empty. All three replicas would do so on the same input. Any panic at all also had the next start check a month of minutes.

**Cause.** redb panics on some damaged pages, so every panic during work on a database was called corruption.

**Fix.** A panic is now an ordinary failure, after which the file is opened again. It is set aside only if redb's check of every page fails. A conversion that fails leaves its file alone. Only a panic during work on a database has the archive checked.

**Test.** `a_panic_in_a_write_a_read_or_a_conversion_costs_a_sound_database_nothing` takes the place of a test that asserted the bug. The process crate's `a_database_is_checked_whole_as_it_is_opened_…` has the second half.
