# A flood that is exported over 160 s late gets no rule and no alert

**Found by** reading the detector's horizon.

**Cause.** Collectors make no signs of traffic that is older than the horizon, and replicas log none of it. So nothing knows of the flood, and nothing can raise an alert.

**Two ways were weighed, and neither was built.**

- Moving such records into the horizon would add up traffic of different times. Two innocent stretches at 0.75 times a limit would then be a false block.
- A horizon of ten minutes fits the sums' fields, and needs four times as many quarters in a sign. But long flows spread their signs over the whole horizon, and a replica keeps up to 4 MiB for each second of it.
  By calculation that bound would rise from 640 MiB to 2.4 GiB, and every watched target's past would grow in the same proportion. That would be paid behind any router with long flows, for a flood that ended minutes ago.

A flood that is still going on is not missed if its records' ends are recent, however long ago they began.

**How it ended.** It is a stated limit, well beyond the flows of 60 s that the carrier has. Collectors count such records, and `FloodwallRecordsTooLate` is raised.

**Test.** `regressions/alerts/faulty_routers.py` causes that alert with records that are 200 s late.
