# What a rule does to a packet

Each back end, the ledger and the API had their own reading of a filter, and a property test of the BGP edge found 603 of 17,013 `installed` rules that a model router did not honour. `policy::terms` is now the one reading. It gives the prefixes and the verb of each part of a rule, and `Term::fate` says what that does to a packet.

Both back ends take their prefixes and matches from it, and both are tested against it on the same random rules, with orders, steps, trusted sources and inner rows. The BGP test has budgets from one route up, and checks both that an installed rule is honoured and that no packet meets a fate which no rule asks for. The nftables test sends real packets through the kernel.

## Orders and rows that accept less

A rule spares its customer's inner rows that accept less than its own, such as one with no blackhole. It did so for an operator's `--drop` too, which owes nothing to any row.

| design | why not, or why |
| --- | --- |
| `except` holds only other customers and never-block ranges, and edges work out the rest. | A dozen readers of `except` in the detector, the account and the hooks would take an automatic match to stop floods in such a row. Each one that was missed would be a missed flood. |
| `except` is narrow while a rule has only such orders. | A flood's match can join a rule at an edge, ahead of any commit, so the list would have to change there too. |
| `except` stays, and the orders get a *reach* into it. | Code that knows nothing of the reach takes less to be dropped than is, as it did before. This was chosen. |

The API shows `except` less the reach. The reach's prefixes lie apart from the rule's other pieces, so the allotment of routes needed only one flag. That costs an order as many routes as before, and one more for each such row, where one route could have done.

## An alert under a wider order

The controllers know a flood by its classes, so they could not tell that an order on one port stopped it. The flood was in two records, and was paged as not blocked. Replicas already held specimens against the rule around a flood over a built-in limit, and passed the result off as its fingerprint. That cannot be done for a flood that may yet get a rule, as in a pause. So a crossing has a field for it, whatever the reason for the alert. The matches must leave less than the limit, and under half of the flood. The first attempt asked that they hit most of the specimens, and the verdict then changed every few seconds, since collectors stop describing what a rule hits. The replicas also count those classes of the alert's target for the wider rule's record.

Using the attack's description was rejected. It comes two seconds later, after the page.

## Rate limits

A router polices each FlowSpec route by itself, so a limit on five protocols passed five times its rate. The rate is now divided equally among the rule's routes, and a route inside several rules of one rate gets the smallest share. A flood in one of five protocols therefore gets a fifth. Shares that follow the traffic would need counters that BGP does not carry.

## Orders that end

An nftables edge counted all ending orders together, and any change to the rule voided the count, so orders that ended seconds apart left a gap. Each now has its own counter, named for its match and the rule's automatic matches. Putting the last order to end first in the chain was the plan, and needs each order's end at the edge. It proved needless: when the first order ends, all that have notice are judged, and whichever counted the flood hits it.

A rate limit that is more lenient than the row answers no flood, so its end was never looked at, though it hides a flood as well as a drop does. It now hands its flood on too. With a posted counter it does not if any match that stays may have met that flood, since its traffic would come to be dropped.

## A fix that was lost on the way

Moving the ledger's test of an alert into the policy dropped its condition that a blackhole stops everything only where every edge can blackhole. A flood that passed an nftables edge was again not reported. Only a timed script held that, and CI leaves those out, so `a_blackhole_answers_another_protocols_alert_only_if` now holds it too.
