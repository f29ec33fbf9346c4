# When the rule budget is short

Routers hold a few thousand FlowSpec rules. Past that, a flood must share a rule or go unblocked, and sharing
drops innocent neighbours' traffic of the same kind.

## Options

- **Alert only.** No innocent address is touched, and every flood past the budget gets through.
- **Whole subnets.** Replace the host rules of the most crowded /24 with one.
- **The tightest pair.** Replace the two closest neighbours with the narrowest prefix that holds both.

Host floods at random addresses, rows of /22, a budget of 3,000. Each cell is floods left unblocked, then
innocent addresses covered. Whole subnets are given every flood beforehand; pairs are chosen as floods come.
From `cargo run --release -p floodwall-rules --example rule_costs`.

| floods | among | alert only | whole subnets | tightest pair |
| --- | --- | --- | --- | --- |
| 4,000 | 65,536 addresses | 1,000; 0 | 0; 11,491 | 0; 5,562 |
| 10,000 | 65,536 | 7,000; 0 | 0; 36,321 | 0; 41,508 |
| 4,000 | 2 M | 1,000; 0 | 194; 175,144 | 158; 129,831 |
| 10,000 | 2 M | 7,000; 0 | 2,792; 715,657 | 3,520; 440,776 |

Pairs won: just past the budget, which is the likely case, they cover a half to three quarters as many
innocent addresses. They are not better everywhere. At over three times the budget, dense floods cost 14% more
than whole subnets chosen with hindsight, and sparse ones leave more floods unblocked.

In those runs hosts never shared a cover wider than their subnet, since a customer's /16 for two hosts can be a worse
outage than the attack. But it left floods unblocked while a /23 would have done. Covers now go on up to the row, the
smallest first, and `widest_v4` is there for those who prefer an alert. The dense rows are unchanged:

| floods among 2 M | within subnets | up to the row |
| --- | --- | --- |
| 4,000 | 158; 129,831 | 0; 208,305 |
| 10,000 | 3,520; 440,776 | 0; 1,537,524 |

A log entry must have the same effect whenever it is applied, so the first release's entries keep their variant
and their old reach.

## What a cover needed

- **A limit.** A /29 has none, and its row's prefix limit would call two running host floods quiet. It is held
  to the tightest limit that its floods crossed, on the traffic that it matches only, so that its innocent
  addresses' other traffic does not hold it.
- **An end.** The addresses' matched traffic is counted as one sum, which can pass a host's limit with no flood at
  all, and held the cover for ever. That is the same doubt as at an edge that cannot count, and gets the same long hold.
- **To answer the floods inside it.** Aggregators go on proving each host, and those would get their own
  rules again as soon as a place was free. Such a crossing now only restarts the cover's count, or widens it.
- **No provisional filters near the budget,** where the outcome depends on the order of the log.

## Cost

The search is a pass over all rules, about 0.1 ms. At first every decider ran it for every repeat of every
unanswered crossing; with 3,500 floods that have no neighbour, that would have taken most of a core in the
middle of the largest attack. Now only the ledger searches everywhere, once for each flood, and repeats look at
the two adjacent rules. Applying the 10,000 sparse floods still takes 1.1 s in all, in commands of 1,000.

## Routes, not rules

A rule is up to four FlowSpec routes, and one more for each range that it spares and each trusted source. With nine
trusted sources, the default budget allowed 30,000 routes. The docs told the operator to do that sum.

| option | against |
| --- | --- |
| Count routes in the ledger | Simulated and nftables edges would lose rules for nothing, and the plan does not say which kind an edge is. |
| Divide the budget by the worst case | A quarter of the budget at best, though most rules take one route. |
| Merge a rule's routes into whole protocols when short | It drops the victim's other traffic, and saves none of the sparing routes. |
| **The edge holds to the budget, and says how many rules fit** | Chosen. A new flood at a full edge waits for one report and one commit. |

The edge needs no controller to keep its routers safe. The count that it sends is of rules that fit, and not of rules
too many, so that a stale or repeated report makes no further cover. A cover that spares more ranges than its pair is
passed over: otherwise one row with many customers inside it could turn every rule into a cover and still not fit.

The first count was the rules less those that were waiting. On a running cluster with a budget of 300 and two trusted
sources, 250 floods came to 100 rules as they should. Then every flood added a second vector, so every rule was waiting
for one more route, the edge said that it had room for almost none, and a single /19 replaced them. The count now goes by
the mean number of routes to a rule.

## Narrowing

"Block first, refine later" assumes that the first block is a blanket. Here the proof already has the traffic by class,
so the first filter is the refined one, and there is nothing to narrow. What stays matched is a vector that has stopped.
Edges count a filter as a whole and may not export what they drop, so only lifting that vector could show that it has, and a
flood that alternates would get through at every turn. It stays.

The same run then gave 75 rules, but BIRD held 410 routes for a moment, since all were announced before any was withdrawn.
They now change one nest of targets at a time, those that free room first. With BIRD set to drop the session past 310, three
runs kept it. All 250 floods were blocked within 0.6 to 1.0 s and their second vectors within 0.8 to 0.9 s, and polling BIRD
never found one unblocked again, not even as the leader and the enforcer were killed.

## Nested rows

Pairs were rules that are adjacent by address, so a nested row's rule between two of the outer row hid them, and the flood got
an alert. Rules are now sorted by row first. That changes what a log entry does, so the entries of 0.2.0 keep their variant too.

## All at once

The pass for each flood stopped all commits at 20,000 victims, so the leader now covers a whole batch in [one sort](decisions.md#covers-in-one-sort).
The entries of 0.1.0 and 0.2.0, which were never released, are gone. Ordinary floods now have 2,700 places and not 3,000, which is why more innocent
addresses are covered than above. Times are for judging and applying, from the same example.

| floods | among | unblocked | innocent addresses | time |
| --- | --- | --- | --- | --- |
| 4,000 | 65,536 | 0 | 9,086 | 11 ms |
| 10,000 | 65,536 | 0 | 42,204 | 24 ms |
| 4,000 | 2 M | 0 | 333,429 | 13 ms |
| 10,000 | 2 M | 0 | 1,585,413 | 29 ms, against 1.1 s |
| 50,000 | 2 M | 0 | 2,045,424 | 154 ms |

Provisional filters are now sent near the budget too. An edge gives up those that the leader had no place for.
