# Unrelated edits turned a customer's saved zeros into gaps

**Found by** an independent, model-run test of the counts. The fix in history-before-a-row-was-zero.md brought it in.

**How it showed.** After 50 reloads of a file of 20,000 rows, each changing a comment, a customer that was in the file throughout went from 12 saved minutes to 1, and its mean from 305 to 3,666 packets a second.

**Cause.** Whether an idle minute is a zero was read from the files of its time. Those are dropped beyond 16 MiB, and a plan without its files counted as one without the customer. The same search missed a row that was removed and put back.

**Fix.** The controllers' state notes which rows each plan added and removed, and a history walks back through those from the plan in force. An edit that changes no row's name or prefix notes nothing. The old files are read only for minutes from before those notes began.

**Limits.** The notes begin with the upgrade to this version, and keep the last 200,000 added and removed rows. Before that, an idle minute whose files are gone is still a gap, with a note that says so.

**Test.** Those in crates/control/controller/src/tenure.rs test the new notes. `regressions/counts/edits_turn_saved_zeros_into_gaps.py` showed the bug.
