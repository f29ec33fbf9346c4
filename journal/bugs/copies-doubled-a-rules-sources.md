# A rule's routers and sources were doubled when both copies went to one collector

**Found by** the project's own reading of the code.

**How it showed.** A flood of 500 kpps was shown as 1 Mpps from its router. Counts and blocks were right.

**Cause.** A collector describes a flood by each router's address. A replica left out the addresses that count elsewhere, but kept whole one that sent two copies to the same collector.

**Fix.** An address counts by the part of its streams that are no copies. That is exact if all its streams are sent twice, and an estimate if only some are.

**Test.** `regressions/routers/copies_double_a_rules_sources.py` was wrong before the fix and is right. `an_exporter_that_sends_two_copies_here_is_described_once` was written with it.
