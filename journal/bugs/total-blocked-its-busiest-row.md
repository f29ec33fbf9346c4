# A total blocked its busiest innocent row

**Found by** an independent model-run test of totals.

**How it showed.** One row had a steady 0.6 times the total, and three hosts in other rows were flooded. The steady row was blocked for 9 of 9 customers, if the floods grew slowly, if one that was left open grew, or if the steady row's collector had just restarted.

**Cause.** A target had risen only against the two seconds before the flood, in which a collector that was away counted as zero. Among equals, the heaviest was picked.

**Fix.** Each of the two ranks is split. A rise that rests on a collector with no past comes after a plain one. A target that is well over its first known seconds comes before one that is not.

At first any rise counted as plain. An independent model-run test then had 19 small innocent targets of six customers blocked, which had risen by chance and came before the one flood behind a returned collector. So a plain rise must now pass three deviations, as `small_rows_that_rise_by_chance` tests. An earlier rise needs two, since with three the steady row was blocked again for 1 of 6 ramps. Such rows also came before a slow flood, with 24 innocent targets against 10 before the fix. So picks that a heavier one makes needless are now dropped, as `small_rows_that_have_just_risen` tests.

**Cost.** Heavy floods behind a collector that has just returned come after light ones elsewhere, which can take more rules than the fewest.

**Tests.** `floods_that_have_grown_slowly_are_picked_before_a_busier_row`, `a_flood_that_was_left_open_and_grows_is_picked_before_a_busier_row` and `a_busy_row_whose_collector_has_just_returned_is_not_taken_for_a_flood`, and for the opposite fault `a_flood_whose_collector_has_just_returned_is_picked_before_a_busier_row`.

## What remains

A flood that had grown by less than half since its total was first watched still ranked with the services. That and the next finds were answered by [picks that are a function of the traffic](../picks-from-traffic.md).

An independent, model-run test of the last fixes found more.

- A flooded host inside a busy row gets the whole row blocked, for 15 of 20 customers before and after the fixes. Since needless picks are dropped, another row's flood then also goes without a rule, for 10 of 15 customers. The total is under its limit either way.
- With random sampling and usual traffic at 0.85 times the total, a steady row was blocked for 7 of 60 customers, against 19 before. For 4 it took the flooded host's place. By the code, it seems to rise by chance over a fraction of a second.
- A second vector that grows slowly gets the steady row blocked for 27 of 36 customers, against 20 before, which is within the runs' spread.
