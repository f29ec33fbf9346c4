# An sFlow agent that was idle hides short floods

**Found by** an independent, model-run test of the fixes to sFlow. Two agents with turns of 500 ms and a second had no samples between bursts, and two short floods got no rule. Without datagrams of counters the bug is older. With them, both floods were blocked before [the fix for counters between turns](counters-between-turns-blocked-a-steady-host.md).

**Cause,** from reading only. `Backlog::sift` no longer takes each datagram of counters for a turn, so the idle time passes for a stall, and the flood is rationed as its backlog.

**What failed.** Letting a late datagram of counters begin a stall only after a whole silence blocked one of the two floods. It was dropped because false blocks after a stall among counters rose from 21 to 34 of 1,000 seeds.

**Test.** `routers/idle_agent_hides_short_floods` replays the finder's two agents, and is expected to fail. The bug is open.
