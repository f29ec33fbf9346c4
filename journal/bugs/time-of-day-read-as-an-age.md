# A time of day was read as an age

An independent, model-run test of everyday upkeep found it. `attacks --from 00:00:05` printed "None.", because it meant five seconds ago.

**Cause.** The library that reads `90m` and `7d` also reads `HH:MM:SS` as a length of time.

**Fix.** A length of time may not hold a colon, so this is wrong usage, like a date with no zone.

**Test.** `a_time_needs_its_zone_and_a_span_counts_back_from_now` in crates/front/floodwall/src/units.rs failed without it.
