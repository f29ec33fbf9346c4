# Short floods were missed in a new router's first seconds

**Found by** an independent, model-run test of [the fix for a quicker second copy](quicker-second-copy.md), which caused it.

**How it showed.** A new router's clock was 4 s ahead of an older one's. A flood of two seconds, half through each, was never blocked. One that came wholly through the new router took 1.9 s on a busy host.

**Cause.** The seconds of the hold were never judged again with both sides added up. And the side that counted was chosen by its whole log, so the older router's innocent past outweighed the flood.

**Fix.** When a hold ends, every watched target is judged again over its last 7 s. The older side counts only from a second before the new one began. The shared flood is now blocked after 4.3 s, and the other after 0.7 s.

**What remains.** The shared flood is late. Until the hold ends it looks like a second export on a quicker path, and undoing the hold would block that. `detect/new_router_hides_floods` is therefore still wrong. `a_new_copy_that_is_four_seconds_quicker_equals_a_shared_flood_for_as_long` builds the pair: one router at exactly its limit sends the same bytes for four seconds, and gets no block. The flood is blocked 1,476 ms after the bytes first differ, so `known_issue_a_shared_flood_is_blocked_within_a_second_of_differing_from_a_copy` is expected to fail.

**Test.** `a_burst_that_needs_a_new_routers_share_is_blocked_once_that_has_proved_no_copy` in `crates/collect/collector/tests/streams/newcomers.rs` gets no block without the second judgement. Only the script shows the choice of side.
