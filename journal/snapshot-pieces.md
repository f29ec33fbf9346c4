# A snapshot travels in pieces

**The problem.** A reading of the code found that a Raft snapshot was one message, and that a message has at most 256 MiB. The bounds on plans, waiting events, texts and the audit log add up to about that. Past it, an empty controller would never catch up. This was not run at that size.

**Options.** A higher limit would only move the wall, and it also bounds what a controller queues for a slow peer. So the snapshot goes in pieces of 4 MiB, each acknowledged before the next, which also keeps any one message from holding up heartbeats for long. The receiver keeps one snapshot in memory. A piece carries the whole snapshot's digest, because two snapshots of one position need not have the same bytes. A piece that does not follow the last is refused, and the leader starts again.

**The cost** is a round trip for each piece, so 256 MiB take ten seconds more between sites that are 150 ms apart.

**Tests.** `transfer.rs` has those of the pieces, and `wiped_member_gets_a_snapshot_and_the_whole_cluster_restarts_from_snapshots` goes through them.
