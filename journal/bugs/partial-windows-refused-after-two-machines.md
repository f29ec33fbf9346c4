# Partial windows were refused after two machines had restarted

**Found by** an independent model-run test that checked a record of clients' requests.

**How it showed.** A collector was down for eight seconds, and those windows were served as partial. Two of the three machines then restarted together, and the same windows were a 503 though every node was healthy.

**Cause.** Two replicas that restart together cannot know that they had not completed a window just before. The third vouches for that, but only while it has had every delta of every collector since all three last held the same. A machine's restart breaks its collector's stream, so the proof lapsed just when it was needed.

**Fix.** While that proof holds, the replica notes each collector that started after the window and keeps nothing from before its start. No replica has that collector's close, and none can come, so the window stays incomplete whatever the others send. The replica stops vouching if that collector is not heard, or returns with earlier deltas, as it could on an older disk.

**Test.** `a_window_that_a_collector_missed_is_served_after_two_whole_machines_have_restarted` in `crates/shard/aggregator/tests/shard/catching_up.rs` failed without the fix, and the test after it holds the safe side. The script is `regressions/history/partial_windows_refused_after_two_machines.py`.
