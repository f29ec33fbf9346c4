# `export` hid upper bounds, and took in minutes before its range

An independent, model-run test of the API and the command line found both. A light host with 60,000 packets was printed with 300,000, `complete` and unmarked, where the API said `"exact": false`. And `--step 5m --from 03:43` began at 03:40.

**Cause.** The lines left out the row's mark. The start was rounded down to the step and not to the minute.

**Fix.** Every line ends with `exact`. Steps still start at multiples of their length, but the first is cut at the range, and its `seconds` say so. `--step 1d` is now read too.

**Tests.** `an_upper_bound_is_marked_as_one` and `a_step_takes_in_no_minute_before_the_range` in crates/front/floodwall/src/export.rs were written with the fix. The script that failed without it is regressions/api/export_hides_upper_bound.py.
