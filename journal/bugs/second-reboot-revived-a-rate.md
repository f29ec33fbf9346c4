# A router's second reboot revived the rate from before its first

**Found by** an independent, model-run test of real probes and routers. 100,000 packets read as 400,000 and were blocked.

**Cause.** The first boot's name was free again, and what had been announced under it was still kept.

**Fix.** A new stream starts with nothing if the same socket and domain have had another in this run.

**Test.** `a_second_reboot_does_not_revive_the_rate_from_before_the_first` in `crates/collect/exporters/tests/routers/oddities.rs`.
