# The present second's window named nobody when a collector failed while its routers were silent

**Found by** the project's own simulator, in seeds 33000617 and 33002631.

**How it showed.** A router had been silent for over 2.5 s, and its collector had then died or restarted. The window of the second in progress was `open` with nothing in `missing`. Within a second it named the collector or the router.

**Cause.** A window is not judged until it ends, so it borrows the silences of the latest window. A collector that dies, or has just started, has reported none for that one. The early sign of such a collector was looked for only among the window's own lacks, and a window that has not ended has none.

**Fix.** The collectors that the latest window awaits are examined too. One that has missed two heartbeats is listed as not heard from. One that started after the latest window began is listed as not having closed the window, until it has reported on a whole second. Only the `missing` of open windows changes.

**Tests.** `the_present_window_names_a_collector_that_has_missed_two_heartbeats` and `the_present_window_names_a_restarted_collector_until_it_has_spoken_of_a_second`, in `crates/shard/aggregator/tests/shard/windows.rs`. Both failed before the fix, and both seeds pass with it.
