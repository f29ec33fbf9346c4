# A rule's collateral said 0 while it hit the service

**Found by** the checker's soak.

**How it showed.** Under faults, 2 of 546 rules hit about a third of the usual traffic and said 0.

**Cause.** The soak was not replayed, but two causes were read in the code and staged. A replica that added to a sibling's matches gave its own figure where the sibling's was null, though the edges hid from it what those matches dropped. And a figure was given while a collector that might carry the service was silent.

**Fix.** Both now give null. A known figure is added to, and is sent again if a later search finds it ten points higher.

**Tests.** `a_replica_that_never_saw_what_a_rule_drops_of_a_service_does_not_call_that_nothing` and `collateral_is_unknown_while_a_collector_that_may_carry_a_service_is_away`.

## A usual traffic that lacked a collector

**Found by** [the final soak](../final-check-0.7.0.md#long-runs), where two rules gained matches that hit 24% and 31% of a service, and one listing of each still said 0. Both came within four seconds of a replica's restart.

**Cause.** A replica takes a target's usual traffic once, as it begins to follow a flood, and one that restarts does so anew. If a collector is away then, or has no past to describe, its part of the service is missing. That part later looks like a leak. Matches are chosen for it that avoid the usual traffic, and their collateral is measured on that same traffic, so it is 0. The figure was null only while the collector stayed away. Staged runs give matches just like the soak's, but its record cannot show that it had this cause.

## What remains

In 2,112 staged runs, most with a collector that was away, restarted or paused, needless matches hit over 15% of the service in 474, and the figure was over 15 points too low in 431. That ended with [a fixed number of looks](../looks-after-a-choice.md), which no longer chase what is under the limit. `a_returning_collectors_service_is_spared` and `collateral_holds_if_a_collectors_past_is_short` hold it.

**A fix that was undone.** Giving null unless every collector had described its past left 3 of the 431. On real processes, figures that were far too low fell from 12 of 48 to 2. But simulator seed 5000520289 then stopped a mixed flood after 4.2 s, where 3 s are promised. It passes with that change undone, and fails alike with any of three others undone. By the code, a follower takes a null figure for zero when it weighs later matches. A flood that passes is worse than a wrong figure, so the figure that is shown must first be kept apart from the one that guides the choice.
