# Swings in other traffic hid floods behind pmacct's sFlow

**Found by** an independent, model-run test of routers and detection. Up to 18 of 40 floods of two seconds at a worth of 100 were never blocked.

**Cause.** pmacct sends when its buffer is full, so its pauses grow from 0.4 s to a second when traffic falls. Each passed for a silence, and the stall then rationed the evidence for many seconds.

**Fix.** An agent with a backlog must send larger turns than before, or send them faster. For an agent whose turns have 500 samples or more, a stall limits no evidence until it does so, or pauses for over a second. Its windows are partial as before.

**Test.** `pauses_that_grow_as_traffic_falls_hide_no_flood` in `crates/collect/exporters/tests/routers/swings.rs` failed before. The script is `routers/sfprobe_swings_hide_floods`. The counts are with [the fix for false blocks](sflow-swings-blocked-steady-hosts.md).

**What failed.** Judging only a turn's size believed a short stall that drains in full buffers. Ending the belief at any surplus over the mean rate brought most misses back. Learning the buffer's size during the stall ended the belief at random, and spread samples into the span of a whole turn.

**Still open.** Traffic that falls and then leaps past its former pace looks like a stall and its backlog, so a short flood can be missed there: `known_issue_swings_hide_no_flood_...`.
