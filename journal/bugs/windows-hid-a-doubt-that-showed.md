# Windows were complete where the export showed a doubt

**Found by** a model-run tester.

**How it showed.** An agent's silent seconds were complete at zero, though their backlog left 6 s later. A switch that sampled both ways between two bundles had complete windows of twice the truth.

**Cause.** A stop was marked only if a backlog or another pace followed at once. And a source whose samples all name the same two interfaces shows no side.

**Fix.** Every stop of over a second that the arrivals show is partial. So are the seconds in which two sources have had both ways between the same two interfaces, and nothing else. Neither costs a block. A real lull of an agent's whole traffic now stays partial, and two tests that expected it to become complete were changed. The late backlog's own seconds are still complete and too high, since they equal a burst's, and both set-ups can still be blocked.

**Test.** `the_seconds_of_a_stop_are_partial_though_no_backlog_follows_it` in `pulses.rs`, and `windows_are_partial_where_members_sample_both_ways_between_two_bundles` in `sides.rs`, both in `crates/collect/exporters/tests/routers`.
