# A mimic or a second vector got past its first matches

**Found by** the seeded simulator.

**How it showed.** Floods were stopped up to 1.3 s late at a worth of 20. In seed 5034000041 one was 380 ms late at a worth of 150.

**Cause.** Ranges fitted a few samples by luck, and stayed until new samples proved a leak. In that seed half of the flood came through a router that was 0.7 s late, so the first choice left much more than it seemed to. The second choice, at 0.97 s, again needed only to be likely, and the third came at 1.67 s.

**Fix.** [A choice is checked after 650 ms](../matches-that-leak.md#the-rules-in-use), and doubt then widens it. A proof's choice allows for the routers that have yet to report its span.

**Tests.** `a_mimic_whose_samples_understate_it_is_stopped_in_time`, and seeds 5000500029 and 5000500487.
