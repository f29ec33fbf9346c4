# Exports of one address that shared a third of their records added up

**Found by** a test of unequal copies.

**How it showed.** Complete windows had the shared records twice.

**Cause.** Nothing measured how often records with times meet by chance, so over a third had to match.

**Fix.** The score of single records, which measures chance by each export's own repeats, now holds such exports apart too. It needs about an eighth, and smaller overlaps still add up.

**Cost.** Such exports' windows are partial, and their sum proves no flood.

**Tests.** `copies_that_share_a_third` in `crates/collect/collector/tests/streams/unequal.rs`.
