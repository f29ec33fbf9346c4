# Behind pmacct, one small flood in twenty was missed

**Found by** an independent, model-run test with real pmacct and no fault. At a worth of 20, 3 to 6 of 80 floods of two seconds were never blocked. 0.4.0 missed none.

**Cause.** A trace showed that when traffic rises, pmacct's buffer fills 60 to 190 ms sooner than a second before. A span then has 1.4 s of traffic, and a turn could be moved out of it by only 50 ms. So most of that turn was no evidence, and such a flood has only 0.6 s to lose.

**Fix.** To leave a large turn behind, a turn is moved by up to 250 ms. It stays in its window, unless it was within 50 ms of the end, as before. A span has the same room as before.

**Cost.** A moved turn's samples are placed up to 250 ms late inside their second, and so may the following turns be.

**Tests.** `a_small_flood_is_evidence_though_a_turn_comes_sooner_than_a_second_before` in `crates/collect/exporters/tests/routers/piles.rs` failed before. The test after it checks innocent traffic and windows. `routers/sfprobe_misses_two_second_floods` missed 5 of 80 before, and none in five runs after.

**What failed.** Moving by up to 150 ms still missed 1 or 2 of 80. Letting 25 samples a second of each host and subnet pass without room mended the script, but took 0.899 times a limit over it, and would not guard a row whose traffic is spread over many subnets.

**What is still open.** A turn that would have to move further, or into the next window, still loses evidence: `known_issue_a_small_flood_is_evidence_...`. The room stays, since without it real pmacct gets a flood's neighbour blocked in plain use.
