# Flows that ended over ten minutes ago were counted at their arrival

**Found by** an independent, model-run test of routers and their export. 100,000 packets a second from 20 minutes earlier read as 500,000 now, and were blocked.

**Cause.** Any end over 600 s old was taken for a broken stamp.

**Fix.** If the same clock has lately stamped other flows believably and has not stepped, an end up to a day old is believed. Its windows are gone, so it is left out.

**Test.** `flows_that_ended_long_ago_are_not_squeezed_into_the_present` in `crates/collect/exporters/tests/routers/stamps.rs`.

A router none of whose flows is under ten minutes old is [another case](../flows-far-behind.md), since that is also what a wrong boot time looks like.
