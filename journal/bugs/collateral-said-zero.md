# A rule's collateral said 0 while it hit the service

**Found by** the checker's soak.

**How it showed.** Under faults, 2 of 546 rules hit about a third of the usual traffic and said 0.

**Cause.** The soak was not replayed, but two causes were read in the code and staged. A replica that added to a sibling's matches gave its own figure where the sibling's was null, though the edges hid from it what those matches dropped. And a figure was given while a collector that might carry the service was silent.

**Fix.** Both now give null. A known figure is added to, and is sent again if a later search finds it ten points higher.

**Tests.** `a_replica_that_never_saw_what_a_rule_drops_of_a_service_does_not_call_that_nothing` and `collateral_is_unknown_while_a_collector_that_may_carry_a_service_is_away`.

## A usual traffic that lacked a collector

**Found by** [the final soak](../final-check-0.7.0.md#long-runs), where two rules gained matches that hit 24% and 31% of a service, and one listing of each still said 0. Both came within four seconds of a replica's restart.

**Cause.** A replica takes a target's usual traffic once, as it begins to follow a flood, and one that restarts does so anew. If a collector is away then, or has no past to describe, its part of the service is missing. That part later looks like a leak. Matches are chosen for it that avoid the usual traffic, and their collateral is measured on that same traffic, so it is 0. The figure was null only while the collector stayed away. Staged runs give matches just like the soak's, but its record cannot show that it had this cause.

**Fix.** A replica notes whether every collector was heard and had described a long enough past when it took the usual traffic. Otherwise its figures are null. First matches still do not wait for descriptions that are on their way.

**Cost.** The matches are as before, and more rules have no figure. Of 2,112 staged runs, most with a collector that was away, restarted or paused, those with a figure over 15 points too low fell from 431 to 3. Those that ended with null rose from 400 to 1,029. None of the 192 runs without a collector's fault did.

**Tests.** `collateral_stays_unknown_after_the_return_of_a_collector_that_the_usual_traffic_lacks` and `collateral_is_unknown_if_a_collector_has_lost_its_past`. An older test, `collectors_with_no_past_still_give_a_narrow_filter_and_no_figure_for_its_collateral`, asked for a figure when three of six collectors had restarted. A replica cannot tell that from the case in which they carry a service of their own, so it now asks for null there, and for a figure when none has.

## What remains

- The needless matches are still chosen, and hit over 15% of the service in 474 of those runs. No fix was tried. `known_issue_a_returning_collectors_service_is_spared` shows it.
- In the three runs, a collector had restarted four seconds before the flood or the replica's restart. So short a past counts as known, but has few samples, and matches can miss them all by chance. `known_issue_collateral_holds_if_a_collectors_past_is_short` shows it.
