# Innocent hosts near a low limit delayed every block by 10 s

**Found by** an independent model-run test of strain, with 3,000 such hosts and 16,500 records a second.

**Cause.** The tests of chance were not counted as work, so one batch of looks took seconds.

**Fix.** The replica's time is [shared by real cost](../shares-of-time.md).

**Test.** `innocent_hosts_near_a_low_limit_make_no_poll_long_and_delay_no_flood_in_any_row` in `crates/shard/alarm/tests/detection/turns.rs`, and `regressions/stress/busy_hosts_delay_every_block.py`.
