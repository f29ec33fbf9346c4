# `fastnetmon-cidr` missed a `ban`

**Found by** an independent, model-run test of the edges.

**How it showed.** As a never-block address came and went inside a rule, the calls were ban, unban, unban.

**Cause.** Each event was judged alone, and any changed rule was taken to have been banned.

**Fix.** The script is [kept in line with a record of its bans](unban-overtakes-ban.md).

**Test.** `a_prefix_is_banned_just_while_it_spares_nothing` in `crates/control/hooks/src/bans/tests.rs`. The script is `regressions/edges/fastnetmon_cidr_misses_a_ban.py`.
