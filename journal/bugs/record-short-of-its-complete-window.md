# A record was a tenth of its complete window, and said complete

**Found by** an independent, model-run test of the core under faults.

**How it showed.** A collector was cut off for 12 s and sent its sketches again. The window held 3.3 M packets, and the record's second 300,000.

**Cause.** A rule's seconds came from readings, which resends do not mend, and were called complete once the window was, with no comparison.

**Fix.** A rule's seconds are read from their windows too, and only a window makes one complete. Where the window may hold other traffic (trusted sources, or the neighbours of a light host), the reading stands, and is complete only if it has nine tenths of the window or that is under the limit. The list of unconfirmed readings is gone.

**Test.** `a_second_whose_reading_is_short_of_its_window_is_filled_in_or_marked`, which failed with windows left out, and `regressions/history/record_misses_flood_behind_cut_off_collector.py`.

**What failed on the way.** A fix of an hour before read an ended rule's windows without asking whether its counts were exact. For a light host they are upper bounds.
