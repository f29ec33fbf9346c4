# A sparser NetFlow v5 rate got cached flows blocked

**Found by** an independent, model-run test of the connectors, with a scripted router. Half a limit read as twice it, in a complete window.

**Cause.** A v5 header has the router's present rate, which was applied to flows that had been sampled before the change. Only changes in options were noted.

**Fix.** A flow that began before its stream's new rate was first heard is evidence at the lower of the two rates. It still counts at its header's rate, because announced rates are believed and nothing shows which one it had. Its windows are partial if it began over a second before, so a router that sends within a second keeps its complete windows.

**Test.** `flows_that_were_in_a_v5_cache_when_its_rate_rose_are_evidence_only_at_the_old_one` in `crates/collect/exporters/tests/routers/rates.rs`, which failed before.
