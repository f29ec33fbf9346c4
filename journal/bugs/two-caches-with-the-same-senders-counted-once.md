# Routers whose caches listed the same senders counted once

**Found by** a model-run tester, before any release had it.

**How it showed.** Three routers exported the same forty senders in the order of their keys, each with its own counts. They were taken for copies, and a flood of 2.2 times the limit passed for 14 s.

**Cause.** [Clues](../shared-records.md) had just begun to leave out all amounts, so that sFlow and its translation would match.

**Fix.** They leave out only the length of a lone packet. A translation that scales its counts no longer matches its source.

**Test.** `regressions/exports/two_caches_with_the_same_senders_count_once.py`.
