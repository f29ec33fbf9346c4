# A slow ramp keeps its whole protocol dropped

**Found by** independent model-run tests of matches and totals. It ended with [the profile](../usual-traffic.md).

**How it showed.** UDP that grew by 2% of the limit a second got a rule on all UDP for good, on 14 of 16 hosts. At 1% a second, beside a service at 0.8 times the limit, only the service was dropped, on 12 of 12 hosts.

**Cause.** The ramp is in the usual traffic, which reaches back ten seconds. So nothing seems to have risen, and the search cannot tell the flood from the service.

**An attempt that failed.** If a flood had no onset and nothing had doubled, the usual traffic was taken as unknown, and the heaviest shapes were matched. That spared the service in 37 of 40 staged runs, but an independent model-run test found two worse faults on real processes.

| case | with the attempt | without it |
| --- | --- | --- |
| A TCP vector follows a UDP ramp. | The host's HTTPS was dropped on 12 of 12 hosts. | It was dropped on none. |
| A ramp grows by 2% a second beside a heavier service. | Only the service was dropped on 19 of 24 hosts. | All 24 floods were stopped, and 12 services with them. |

A longer past would tell the two apart, but collectors keep none for a target that is not yet watched.

**Tests.** `a_flood_that_grows_slowly_in_the_services_own_protocol_is_parted_from_it`, `a_flood_that_grows_very_slowly_beside_a_heavier_service_is_stopped` and `matches/ramp_keeps_whole_protocol`.
