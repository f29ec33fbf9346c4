# `preview` tried no limit by protocol, and did not name carved rows

**Found by** the project's own reading of the code.

**How it showed.** A file with a `udp_pps` under a host's present traffic previewed as blocking nothing. A row that was carved out of a wider one in mid-period had no earlier peaks, and no warning.

**Cause.** The preview compared only totals, and warned only of rows whose wider row was gone.

**Fix.** The present second is tried against limits by protocol. The saved period cannot be, because saved peaks are of all protocols together, so that stays a known issue with a warning. A row whose traffic begins later than that of the row around it is named.

**Test.** `a_preview_tries_limits_by_protocol_on_the_present` and `a_row_whose_traffic_begins_after_that_of_the_row_around_it_is_named` failed without their fixes.
