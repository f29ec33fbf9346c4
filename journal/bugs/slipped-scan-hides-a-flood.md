# A scan that slipped hid short floods behind softflowd

**Found by** an independent, model-run test with real softflowd, as IPFIX with timeouts of 60 and 15 s. Four floods of eleven were never blocked.

**Cause.** Replaying a capture showed softflowd's scan slip by half a second. Its whole-second headers could then be hiding a step back of up to a second. While that lasted, a flow of 2.2 to 3.3 s was no evidence at all: it was too long for the ceiling, and too short to be believed.

**Fix.** A flow that is half as long again as the step is evidence beyond the part that could lie over an earlier record. Its rate is lowered by as much as the step could have raised it over 1.3 times.

**Test.** `a_short_flood_is_blocked_though_the_scan_of_its_cache_has_just_slipped` in `crates/collect/exporters/tests/routers/caches.rs` has the captured scans, and missed the flood before.

**What failed.** The first two versions of the test passed without the fix. The doubt needs a scan whose flows are out of order.
