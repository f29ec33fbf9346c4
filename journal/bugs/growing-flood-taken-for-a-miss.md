# A flood that grew behind a flow cache widened a working rule

An independent model-run test of the fixes to matches found this. Widening by the edges' counters caused it, and no release has it.

No packet of the flood passed, yet the rule took all UDP. A record spreads its later, heavier part back over earlier seconds, whose drops then looked short.

The drops of all later seconds, beyond what was exported for those, now count towards the judged ones. The proof also waits for the drops of the second in which the record came.

The tests are `a_flood_that_grows_inside_one_flow_record_is_no_miss` and the script `matches/rising_flood_in_a_cache_widens`. A flood that fell just before its filter came is still misjudged.
