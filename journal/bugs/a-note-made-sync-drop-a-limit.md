# A note made `sync` drop a limit

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A host with a limit of 2M packets a second went to a customer whose /16 had only a note. Its row went, and 600k packets a second were blocked.

**Cause.** Any filled cell counted as a setting of the new owner's.

**Fix.** Only settings for those addresses count, which notes and a customer's total are not. A lost row still becomes a comment, unless its customer's latest comment there says the same.

**Test.** `only_a_setting_of_the_new_owners` and `a_row_with_only_a_note` in `crates/base/config`, and `regressions/ops/a_note_makes_sync_drop_a_limit.py`.
