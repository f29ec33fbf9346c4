# The age of a span overflowed

**Found by** the `alarms` fuzz target.

**How it showed.** A replica with overflow checks panicked in `age_of`, in `detector/choice/sight.rs`. A release build wrapped, and misjudged when that span arrived. It took an alarm whose time of reading was years off, as only a breached collector sends.

**Cause.** A time that becomes a whole slice is held within bounds, so that sums of slices cannot overflow. The choice of a rule had its own conversion, with a fraction and without those bounds.

**Fix.** Both conversions are in `Collectors`, and share the bounds. It costs nothing.

**Test.** `a_flood_is_blocked_beside_a_collector_whose_time_of_reading_is_absurd` panics at the same line without the fix.
