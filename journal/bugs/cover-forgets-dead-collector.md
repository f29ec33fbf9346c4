# A cover did not know its own floods' collectors

**Found by:** An independent, model-run test of the controllers, and one of the core.

**How it showed:** A cover ended 63 s after the death of the only collector that saw the flood which had caused it, or one that began inside it.

**Cause:** It inherited shares once, before they had been noted, and its own readings leave proved floods out.

**Fix:** Each proof of a flood that has no rule of its own passes what is known of it to the nearest ruled target around it.

**Test:** `a_cover_learns_the_shares_of_a_flood_that_it_was_made_for_or_that_begins_inside_it` in `crates/shard/aggregator/tests/shard/evidence.rs`, and `regressions/rules/cover_forgets_dead_collector.py`.

A flood on another shard than the one that reads the cover is not mended by this.
