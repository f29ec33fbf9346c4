# Adjacent complete windows held different copies

**Found by** the soaks of 0.8.0, and traced by a model-run tester.

**How it showed.** With dual export, after replicas had been cut off from a collector, up to 17 of 110,000 records were lost or counted twice at one second's edge.

**Cause.** Each cut left a parcel whose rest was still to be resent, which counted as a miss. Two misses made a replica prefer the other copy, and once a second replica did, the majority changed. The second of that change was partial, but a sibling's complete copy took its place. An edition was also a hash of the total alone, which two copies can share.

**Fix.** No miss counts near a break, and editions name their collectors. A replica that has changed copies in a second adopts a sibling's window only once two others agree on it. Two majorities share a replica, so the agreed copy changes only across a partial window. That argument does not cover a replica that has restarted in between. It costs a complete window where one replica hands over while another is down.

**Test.** `regressions/exports/replicas_splice_two_copies.py`. No test shows the last rule by itself.
