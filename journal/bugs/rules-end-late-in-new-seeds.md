# Rules end late under faults

**Found by** the seeded simulator and the checker's `wide-row`, in [the final check](../final-check-0.7.0.md#seeds).

**How it shows.** In four of about 2,200 seeds a rule ended late, or not within the run. In `wide-row`, two rules outlasted one of two runs, as they did on 0.6.0.

**Cause.** None has been traced, and there may be several causes.

**Fix.** None was tried.

**Test.** The `known_issue_a_besieged` tests are expected to fail.
