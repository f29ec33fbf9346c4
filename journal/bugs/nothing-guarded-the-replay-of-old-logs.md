# Nothing guarded what a released version's log does when it is replayed

**Found by** a review of the fixes, after one of them lost an operator's rule at an upgrade.

**How it showed.** A change to which rows a rule spares also changed what an old `Block` entry did. The upgraded controllers replayed it, refused it, and the rule was gone. That change was undone, but no test would have caught the next one.

**Cause.** The entries after the last snapshot are applied by the newest code. The kept folders hold only a few kinds of entry, under one plan.

**Fix.** Each released version was made to apply random logs: reloads among nested rows, starts, moves, tokens, operators' rules, covers, steps and ends. The logs and the snapshots that they led to are kept, and today's replay must give the same plans, rules, events, tokens and audit log. 3,000 histories of each version agreed, and 100 of each are in the tests.

**Test.** `the_logs_of_version_0_3_0_lead_to_its_snapshots` and `the_logs_of_version_0_4_0_lead_to_its_snapshots`. With the undone change put back, the second fails on history 2.

**What failed on the way.** The first histories of 0.3.0 did differ. It stored a flag for blackholes on a rule that limits the rate, where the flag did nothing, and 0.4.0 already replayed such a rule without it. Edges treat both alike, so each history of 0.3.0 now has blackholes or rate limits, and not both.
