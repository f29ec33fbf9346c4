# A rule that was committed late gave the next owner's drops to the first owner

**Found by** an independent, model-run test of the core, first in a soak with rough faults.

**How it showed.** A flood began 1.5 s before its /24 changed hands, while the controllers' syncs took 5 s. The first owner's record said that 4,300,000 packets were dropped, as complete, where the truth was 1,400,000.

**Cause.** A filter drops ahead of its rule's commit, and those reports wait for the rule. They were all added to the first record before it was split by owner, and a running sum cannot be cut.

**Fix.** The waiting reports are handed out after the split, each to the record that has its second.

**Test.** `drops_from_before_a_late_commit_go_to_the_owner_of_their_second`, which failed before, and `regressions/history/late_commit_gives_drops_to_earlier_owner.py`.
