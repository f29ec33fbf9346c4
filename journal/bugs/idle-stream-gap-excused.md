# A gap in an idle stream was excused

It was found by reading, and [dual export](../dual-export.md) recorded it as the one case left.

A replica excuses a sequence gap when every stream of that exporter is a copy that counts elsewhere. It knows a stream only by its
records. So if a router also had a stream to this collector alone, which had been idle for six minutes, or since the replica
started, and then lost all that it had, the window was complete and too low.

**Fix.** The collector reports a gap in a stream that has had no record since the window began under a reason of its own, which is never
excused. Operators still see `sequence gap`. Any other stream has been heard by every replica that could excuse the gap.

Remembering streams for longer would not have helped a replica that has restarted.

**Test.** `a_gap_in_a_stream_that_has_shown_no_record_since_is_none_that_another_copy_can_excuse` in
`crates/collect/exporters/tests/routers/loss.rs` failed before. It was not shown on real processes.
