# A full edge took a rule back into its cover before its blackhole

**Found by** an independent, model-run test of the connectors.

**How it showed.** At a full FlowSpec edge, a host inside a cover got 800 kpps, with `blackhole_pps` at 600k. In 20 s it had 29 to 35 rules and as many attack records, and no blackhole (6 of 6 runs).

**Cause.** Such a flood gets a rule of its own, and a blackholed rule stays inside a cover. But the rule begins as a filter, and the edge's shortage had it taken back long before it could step up.

**Fix.** A full edge leaves a rule alone for its first 15 s, if it is inside a cover and its proof had a blackhole's size. One that has not stepped up by then is taken back.

The same test saw a cover get an unchanged `rule.change` 40 times a second. Two such floods that each saw the budget's last place were both put under their cover again, after every commit. Floods that a cover already stops now ask only for the places that are left.

**Cost.** Other rules may be covered for its place up to 15 s earlier than for its blackhole, or in vain. A flood that hovers at the size can still get a new rule every 15 s.

**Tests.** `a_full_edge_takes_such_a_rule_back` and `of_two_such_floods_one_takes_the_last_place`.
