# Readers could take a controller past its memory, and a long customer file could never be listed

**Found by** a model-run tester, and a review of the code.

**How it showed.** With 450,000 rows, `GET /customers?limit=0` always got a 503 that said to try again. With 12,000 rules, 300 readers raised a controller's memory by 491 MiB.

**Cause.** An answer was charged to the budget only once it had been built. Each request for one rule viewed them all, under the lock that evidence needs. Answers to customers' tokens and `/metrics/customers` were not charged at all.

**Fix.** A long listing [waits for room](../urgent-work-at-the-controllers.md#readers) before it is built, and rows are written as they are taken. Those 450,000 now take 18 MiB, and the 300 readers 113 MiB and half the time.

**Test.** `long_answers_are_built_in_turn_and_none_is_built_that_could_not_be_kept`, `stress/all_rows_are_never_listed` and `stress/readers_of_rules_fill_a_controller`.
