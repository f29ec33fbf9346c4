# A record lacked what was dropped ahead of a slow commit

**Found by** an independent, model-run test of the core under faults.

**How it showed.** With a commit of 1.3 s the edge reported 2.0 M packets, and the record had 1.1 M, as complete.

**Cause.** A report on a target with no rule yet was thrown away, and the second of detection is not judged for completeness.

**Fix.** Such reports wait for ten seconds, and a new rule takes those of its own seconds. After a longer commit the first seconds are gaps, so the record is marked.

**Test.** `what_the_edges_drop_ahead_of_a_slow_commit_is_in_the_record`, seen to fail first, and `regressions/history/record_lacks_drops_ahead_of_the_commit.py`.
