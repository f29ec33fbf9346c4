# Filters lapse after the controllers and then an edge are cut off

This bug is open.

**Found by** [30 minutes of load and faults with a checked record](../final-check-0.7.0.md#the-second-check).

**How it shows.** Two of three controllers were cut off for 12 s, and a second later an edge for 3 s. A second after that had healed, the edge lacked filters that it had had, while their floods went on. The checker counted 24 such lapses in the run. An earlier run had six after a cut of the controllers, when those floods had only alerts for four seconds.

**Cause.** It has not been traced. A pause that was committed late, and took back uncommitted filters, has not been ruled out.

**Test.** Only the soak shows it, and CI does not run that.
