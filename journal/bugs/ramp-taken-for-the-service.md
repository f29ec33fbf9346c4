# A slow ramp was taken for the service, and diverted

**Found by** an independent, model-run test of matches.

**How it showed.** An NTP reflection grew for 30 s on a web server with no UDP. Its rule said `collateral` 0.57 and `separable: false`, and was diverted at a thirtieth of the row's size for that.

**Cause.** The usual traffic is that of the ten seconds before the proof, and those held the flood's own start.

**Fix.** A flood and a service have been seen apart only if the flood's classes doubled as it began. Otherwise the rule is not called inseparable, and any `collateral` but zero is null. So a true mimic that grows slowly is diverted only by its size. A short probe before a sudden flood is still taken for the service.

**Test.** `a_flood_that_grows_slowly_is_not_taken_for_the_service` in `crates/shard/alarm/tests/detection/matches.rs`.
