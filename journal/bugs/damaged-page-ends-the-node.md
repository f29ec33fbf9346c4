# A damaged page ended a node at its first start

**Found by** an independent, model-run test of the rules.

**How it showed.** With one page of a database zeroed, 8 of 21 starts ended in SIGABRT.

**Cause.** redb panics on some damage, and a panic ended the process. The file was set aside only for the next start.

**Fix.** Releases now unwind. A panic in opening any database, or in a transaction of the archive, is caught and taken for damage. Any other panic still aborts. The archive also gives up a file on any error that is not one of input or output, and on losing the same minute twice.

**Test.** `a_database_with_a_zeroed_page_is_loaded_at_the_first_try` in crates/base/process/src/folder.rs, and `regressions/rules/damaged_page_ends_the_node.py`.
