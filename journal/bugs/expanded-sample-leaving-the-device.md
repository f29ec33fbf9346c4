# An expanded sFlow sample that left the device counted

**Found by** an independent model-run test of what other systems send.

**How it showed.** A host at 0.75 times its limit read double, and was blocked.

**Cause.** Only 0x3FFFFFFF was known to mean the device itself.

**Fix.** In an expanded sample, 0xFFFFFFFF does too. No interface can have that index.

**Test.** `an_expanded_sample_may_give_the_device_itself_in_32_bits` in `crates/collect/flow/tests/decode/sflow.rs`.
