# The record of a rule that was withdrawn in mid-flood was short

**Found by** the project's own run of `regressions/api/two_records_count_the_same_seconds.py`.

**How it showed.** The record lacked a sixth of its packets. Behind export that was 10 s late, a test then showed 25,000 of 80,000 packets, as complete.

**Cause.** Aggregators stop reading a target when its rule ends, so whatever had yet to be exported or read was never recorded.

**Fix.** A rule's seconds are read from the windows too, also after its end. Where the plan has trusted sources that is not done, and the record can still be short.

**Test.** `a_rule_that_is_withdrawn_in_mid_flood_has_its_last_seconds_though_no_reading_comes_of_them`, seen to fail first.

**What failed on the way.** With the last second filled in, it counted in the next record too. It now belongs to the earlier record alone.
