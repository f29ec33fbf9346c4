# One token's changes folded everybody's audit entries of single rows

**Found by** a model-run review of the code and the manual.

**How it showed.** At ten changes of rows a second, the log is full in about a day. Every token's older `set-row` and `remove-row` entries then became counts. A token that filled the log with other deeds did that too.

**Cause.** Folding took whole pages, whoever had made their entries.

**Fix.** Only the entries of tokens that are filling the log are folded. Up to 250,000 of the others' are kept, and beyond that a former filler's go first. A page's flag became three states, of which the first two are stored as the flag was.

**Still open.** A busy token's own entries are folded before their 30 days. Those days hold 26 million entries at that rate, or about 400 MB at the log's 16 bytes each, and every snapshot carries the log. Refusing the token instead would stop provisioning after a day. Keeping one entry for each row has no bound while customers join and leave. The cure is a store on disk beside the replicated state, as attack records have. A syslog hook for `audit` gets each entry as it is made.

**Test.** `a_token_folds_only_its_own_changes_of_rows`, `many_tokens_that_change_rows_do_not_fill_the_log`, and `known_issue_a_token_can_fold_its_own_change_of_a_row`.
