# `suggest` learned from floods that had no record

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A flood of 90 s came while two controllers were down, or under 0.3.0. `suggest` then proposed three times its size as a limit.

**Cause.** A running controller counted its time as watched. With no time noted at all, everything since the cluster began counted.

**Fix.** Time is watched only while the controller has a leader and a replica of every shard, and never before the first note, unless the cluster is new. So after an upgrade straight from 0.3.0 or 0.4.0, `suggest` learns only from later minutes. Only breaks of up to ten seconds are passed over, since a proof stays fresh for so long.

**Test.** `a_time_with_no_leader_is_unwatched` and `the_time_before_the_first_file` in `crates/control/attacks`.
