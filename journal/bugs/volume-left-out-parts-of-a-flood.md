# A volume left out parts of a flood, and was given as exact

**Found by** an independent, model-run test of the dashboard and the reports.

**How it showed.** A flood of 15 GB that spread over four blocked hosts was reported as 6.00 GB. One of 5.40 GB that moved on the half second read 3.60.

**Cause.** Only the whole seconds in which a target was over its own limit were added up.

**Fix.** A second is also a flood's if the targets with records are together over their subnet's or row's limit. Up to 256 in each are added, so that the account is not held for long. A second beside a flood is in the upper ends if it has a twentieth of the flood more than the second beyond it. Putting all of a rule's seconds into the upper end would have been simpler, but the usual traffic would then make every volume a wide range.

**Test.** `spread_flood_is_missing_from_volume.py` and `half_seconds_are_missing_from_volume.py` in `regressions/api`, and `the_upper_ends_hold_the_half_seconds` in `crates/control/attacks`.
