# A returning collector misses that a sampling rate has changed back

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A router sent the same flows to two collectors, with a timer for options in each export. Its rate went from 1 in 1,000 to 1 in 4,000, and one collector died before it was told. The other was then stopped, and the rate went back. The first restarted and heard the rate that it had had. When the second returned, a host at half of its limit was blocked, in every run.

**Cause.** The collector that stayed at 1 in 1,000 saw no change, and the one that returned had last heard 1 in 4,000.

**Fix.** Collectors share when a rate was [last announced](../rival-rates.md).

**Tests.** `exports/returning_collector_misses_a_change_back`, and `a_rate_that_is_only_repeated_outdates_one_that_came_in_between`.
