# Filters lapse after the controllers and then an edge are cut off

**Found by** [30 minutes of load and faults with a checked record](../final-check-0.7.0.md#the-second-check).

**How it shows.** Two of three controllers were cut off for 12 s, and a second later an edge for 3 s. A second after that had healed, the edge lacked filters that it had had, while their floods went on. The checker counted 24 such lapses in the run. An earlier run had six after a cut of the controllers, when those floods had only alerts for four seconds.

**Cause.** The edge's cut was a coincidence. As a cut heals, filters go out before there is a leader. A pause that had been waiting was committed first, and the filters were dismissed 5 s later.

**Fix.** A filter that was sent before a pause's acknowledgement becomes a rule. The log notes that moment with `PauseHolds`. With a pause at each heal, a soak had 57 lapses before and none after.

**Tests.** `a_pause_that_overtakes_a_filter_keeps_it` and `rules/pause_takes_back_a_working_filter`.
