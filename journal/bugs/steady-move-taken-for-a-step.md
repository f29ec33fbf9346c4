# A steady IPFIX router's windows were partial after a small delay

**Found by** the project's own seeded mixes.

**Cause.** A path that became 83 or 97 ms slower was followed as drift. Whole seconds show their tick only to within a pause, so the delay's end looked like a fall of over 100 ms, which is a clock step.

**Fix.** The tolerance includes that pause, up to 20 ms. A fall of that size is slewed, so it crowds no second.

**Test.** The two `steady_windows_are_complete` seeds in `crates/collect/exporters/tests/routers/rare.rs`, which were expected to fail. Of 3,000 other seeds one failed before, and none does now.
