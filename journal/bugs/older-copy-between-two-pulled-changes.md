# An older copy passed when one pull had brought two changes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One operator saved a copy of the customers between two changes by another. After one pull, that copy was reloaded with no warning. A raised limit was lowered again, and a host was blocked.

**Cause.** A pull was noted as one list of changes, and a file counted as an [older copy](older-copy-borrows-a-base.md) only if it lacked more of them than it had.

**Fix.** A pull reads the plans that it passes, and notes each one's changes apart. Every older copy lacks the last of them.

**Rejected.** Refusing a file that lacks any change of the latest pull would refuse plain edits after a long absence.

**Cost.** A pull fetches up to twenty more plans' files. It tells the latest ten apart, and takes earlier ones together.

**Test.** `an_older_copy_is_known_whatever_a_pull_brings_at_once_and_whatever_it_puts_back` in `crates/front/floodwall/tests/folders/`. The script is `regressions/ops/older_copy_passes_between_two_changes.py`.
