# A flood on one host widened the cover around it

**Found by** an independent, model-run test of the core.

**How it showed.** A /24 cover for UDP was left from a short budget. With eight of nine places free again, a TCP flood on one host dropped TCP for the whole /24.

**Cause.** A cover answered every flood inside it, and was widened whatever the room.

**Fix.** A flood that the cover does not match gets its own rule if the budget has a place. It widens the cover only if there is none, or if the edges already have that wider filter.

**Tests.** The first three in `crates/control/rules/tests/lifecycle/covers.rs`, and `regressions/rules/host_flood_widens_a_cover_though_there_is_room.py`.

**What failed on the way.** An earlier try was undone because `a_cover_answers_every_flood_inside_it_and_widens_for_them` failed. That test raised the budget and then asserted the bug. Its successor asserts both cases.
