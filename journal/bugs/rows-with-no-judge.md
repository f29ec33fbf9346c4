# A third of the rows had no judge

**Found by** an independent model-run test of matches. With all replicas rationed and one cut off from the controllers, four of twelve floods were never blocked.

**Cause.** A rationed sibling was trusted with its rows whatever it was connected to. A frozen one was trusted until the end of its connection had passed through the inbox, or for 10 s.

**Fix.** A beat names the collectors and controllers to which its sender has no connection. Rows are left only to a sibling that lacks none which this replica has. They are also taken back once an alarm has been handled that was read a second after the sibling's last beat. A replica's own backlog therefore does not count against a sibling.

**Test.** The two tests that begin with `no_rows_are_left_to_a_sibling` in `crates/shard/aggregator/tests/shard/overload.rs`. On real processes with an eighth of their time, all twelve floods were then blocked, after 2.6 to 5.7 s.
