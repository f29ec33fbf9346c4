# A rate that was heard on an empty disk passed for a change

**Found by** an independent, model-run test of the fixes. No release had it.

**How it showed.** A router sent two monitors with different rates to two collectors. While one was down, the other was replaced. The first then forgot its unchanged rate, and a flood at five times the limit passed.

**Cause.** The replaced collector [dated its rate](rate-that-always-differed.md) by when it had first heard it.

**Fix.** It takes the date from the replicas' copy of its earlier roster, if a domain's first rates are the ones that this names. Any later rates are a change.

**Cost.** None is known.

**What remains.** A collector that has never heard a router has no earlier date. If it is given another monitor while the first collector is away, that looks like a change, and the first forgets its rate until the next announcement.

**Tests.** `a_rate_is_no_newer_for_being_heard_on_an_empty_disk` in `crates/collect/collector/tests/streams/rates.rs`, which also holds a real change, and `regressions/exports/unchanged_rate_is_forgotten.py`.
