# A rule's end that committed late took the filter off a flood that was back

**Found by** a model-run tester.

**How it showed.** The leader had logged some ends when its followers crashed. The floods came back and were dropped for 20 s. When the entries committed, the filters left the edge until the floods had been proved again.

**Cause.** An entry can commit at any time after it was proposed. The only guard needed a fresh proof in the same controller, so it missed a hidden flood, and a controller that had restarted.

**Fix.** No entry can say when it committed, and one that confirmed it could be late in turn. So a controller that learns of an end on quiet over 2 s after its proposal keeps commits from the edges for 3 s, unless one has it already. What the old filter drops meanwhile is a proof, and the next rule's filter takes over with no gap. An operator's order can wait those 3 s too. The first version went by the end's date, which the leader corrects at once, and two of twelve filters still lapsed.

The rule does get a new id. A hidden flood under a cover or a total's rule is not proved this way, since their counters hold other traffic. A late look, narrowing or step down has no guard.

**Test.** `a_flood_that_comes_back_hidden_while_its_rules_end_waits_for_a_commit_has_a_filter_throughout` and `rules/late_quiet_commit_ends_a_block_in_mid_flood`.
