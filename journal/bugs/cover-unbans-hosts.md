# A cover unbanned hosts in mid-flood

**Found by** an independent, model-run test of routers, edges and hooks.

**How it showed.** Under a short budget, a FastNetMon script was told to unban 7 of 18 flooded hosts, and to ban nothing in their place.

**Cause.** The end of a rule that a cover replaced made a call, and the cover's start made none.

**Fix.** A ban stays while the cover that replaced its rule has no ban of its own. **This is half of the bug.** A flood that begins inside a cover leaves no trace in the ledger, so a script that takes only addresses is still not called for it.

**Test.** `a_cover_takes_no_ban_away_until_it_has_its_own_or_has_ended` in `crates/hooks/src/bans/tests.rs`. `regressions/edges/fastnetmon_unbans_for_a_cover.py` shows both halves, and is a known issue.
