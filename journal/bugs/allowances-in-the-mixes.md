# The mixes allowed more than the interface does

**Found by** a review of the project's tests against its promises.

| taken back | usual seeds that then fail |
| --- | --- |
| A burst across a small step ahead in IPFIX was excused behind a steady router. | none |
| A lasting flood's deadline had the path's jitter and a tick more. | none |
| A step back that passes for a delay could misplace a complete window's records. | none |
| Windows could be partial for a second before a disturbance, for 5 s after the last fault that a step meets or after a slower path that passes for one, and for 25 s where a step passes for a delay. | 51 of 400 |

The 51 are `known_issue_windows_around_a_disturbance_are_complete`. All 400 are still held to the old bound as well. Where a step back sends the same bytes as a delay that stays, no collector can both follow the step in 5 s and keep the delay's complete windows right, and partial is the safe side.

The allowances that stay are the interface's own: a step that does not show, a coarse exporter's precision, a record later than ever, a backlog spread over its stall, and a flood that sends the same bytes as innocent traffic in a disturbance.

**Left open, because a flood sends the same bytes.** A step back of under a second shortens a cached IPFIX flow, and whole-second headers show it only at their next tick. In seed 20825 the shortened flow arrives 34 ms after the step, and is the same record as a real burst. Holding every such record until the tick would delay floods behind steady routers, which are to be believed. Likewise one record with no times and no timeout is the same for a slow download and for a burst.
