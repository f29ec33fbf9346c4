# A restarted collector forgot a silent line card

**Found by** an independent model-run test of routers' exports.

**How it showed.** All later windows were complete with half of the traffic, and the warning was gone.

**Cause.** The roster kept routers and not their streams, so any datagram ended the wait.

**Fix.** The roster keeps streams. Each is awaited until it is heard, a new one takes its place, or ten minutes pass. The collector's database has stamp 3 for this.

**Test.** `a_silent_line_card_is_awaited_unless_another_has_taken_its_place` in `crates/collect/collector/tests/streams/returns.rs`.
