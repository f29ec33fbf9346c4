# A frozen uptime beside a draining path got 0.75 times a limit blocked

**Found by** staged runs of a simulated agent.

**How it showed.** All 18 stalls of 0.5 to 3 s were blocked.

**Cause.** A queue that drained was taken for the whole cause of the silence.

**Fix.** The time from stamp to arrival is [caution meanwhile](../hidden-backlogs.md). Two stalls of 3 s remain a known issue.

**Test.** `an_uptime_that_stands_still_as_a_path_drains_blocks_nobody`.
