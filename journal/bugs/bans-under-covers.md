# A FastNetMon script had the wrong bans under a cover

**Found by** an independent, model-run test of the connectors.

**How it showed.** Taking a cover over unbanned its flooded hosts. A withdrawn rule inside a cover stayed banned. A banned cover that came to spare an address was unbanned, with nothing in its place. A new test also showed that a lifted cover's hosts were never banned again.

**Cause.** A ban was held if its host lay inside any cover, and was never made again once it had gone.

**Fix.** The history says which rules a cover replaced. Just those are banned while the cover stands and cannot be banned itself.

**Test.** The last three ordinary tests in crates/control/hooks/src/bans/tests.rs, which failed before the fix, and three scripts in regressions/edges: `fastnetmon_unbans_when_a_cover_is_taken_over`, `fastnetmon_keeps_a_withdrawn_ban_inside_a_cover` and `fastnetmon_cidr_unbans_a_cover_that_comes_to_spare`.

**What failed on the way.** A flood that never had a rule of its own inside a cover still gets no ban, since the ledger does not know its host. A restore still leaves bans that were made since the backup, since nothing records them. Both are known issues.
