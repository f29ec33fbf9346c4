# A cover unbanned hosts in mid-flood

**Found by** an independent, model-run test of routers, edges and hooks.

**How it showed.** Under a short budget, a FastNetMon script was told to unban 7 of 18 flooded hosts, and to ban nothing in their place.

**Cause.** The end of a rule that a cover replaced made a call, and the cover's start made none.

**Fix.** A ban stays while the cover that replaced its rule has no ban of its own.

That was half of the bug, since a flood that goes straight into a new cover left no trace in the ledger. The leader now commits a note of each such flood beside the cover, as a new kind of decision, and only in a cluster that has a hook. The script bans those as it does the rules that the cover replaced.

**Still open.** A flood that begins inside a cover in force is never proved, because the cover already matches it. A subnet's rule names no address either: `known_issue_a_flood_that_only_a_subnets_rule_stands_for_is_banned`. Banning every address of a prefix would blackhole the innocent ones, so the first needs detection under a filter, which is a new feature, and the second needs `fastnetmon-cidr`.

**Test.** `a_cover_takes_no_ban_away_until_it_has_its_own_or_has_ended` and `a_flood_that_goes_straight_into_a_cover_is_banned_as_if_it_had_had_a_rule` in `crates/control/hooks/src/bans/tests.rs`, and `regressions/edges/fastnetmon_unbans_for_a_cover.py`, which shows both halves.
