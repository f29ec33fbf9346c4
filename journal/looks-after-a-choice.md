# A choice of matches is followed by seven looks

## The problem

For ten seconds after a choice, any rise in what passed was a leak, however far under the limit. A service that began then was dropped in 20 of 20 runs, and one whose collector came back in 12 of 20. Checks, refinements, rising classes and hints each had a timer of their own.

## The design

The matches are looked at seven times in 2.4 s, by one function of the usual traffic, the specimens and the matches in force. From 3 s on, what passes must pass a target's own test of chance, unless it is [tied to the flood](the-rest-of-a-changed-flood.md#the-design-in-use). Both cases above now cost the service in none of 20 runs. On 960 drawn pairs of services and floods, the first form had 5 late floods against 3, all at a worth of 20, and the same collateral.

Those looks drop much of a service [only on proof](mimics-and-first-filters.md).

The first form kept a weaker test, against 0.55 times the limit, for ten seconds. By calculation that takes a new service at 0.85, so it now lasts 3 s. The price is that a second vector at 1.3 times the limit takes as long as a first one would.

That is also why the benchmark's median leak at a new vector rose from about 340 ms in 0.7.0 to 510 ms, with b10bc73c. Its floods change every 8 s, so each new vector used to meet the weaker test. In the simulator, putting only the ten seconds back took the median of about 190 such leaks from 483 to 408 ms, and the collateral from 1.3% to 1.5%. The rest of the gap was not traced, and is probably the burden of proof for dear matches. A vector at twice the limit needs 500 ms to cross it, and a service that begins 3 s after a choice must be spared. So the time was not won back.

## Looking again at what a rule hits

Collectors soon stop sending what a rule hits. After a shortage of time, a replica asked for one description and had 600 ms in which to narrow on it. With fixed looks that failed for one seed after another, for three reasons. The wait for the description was 400 ms of those 600. It held only one in eight of the specimens, which was 20 to 60. And a second request within a second got no new answer.

Three changes to the timing each passed one more seed. What worked was to have the collectors treat the rule as new again, so that the ordinary looks run on ordinary specimens. That passed 24 of 24 seeds, and removed the allowance for unsent time.

## A second flood

When a second flood got its whole class, for want of time or of a shape, so did every other class of the rule. A past TCP flood's match became all TCP on 1 to 7 of 12 hosts. A class is now taken whole only if exact sums have proved a flood in it, and the same script harms none.

## Three pairs that cannot be told apart

| the same export | the side taken | test |
| --- | --- | --- |
| Behind an unsampled cache, flows of 1,200-byte packets, and flows of ten at 1,500 and three at 200. | The mean is not believed, which may cost the service. | `a_flood_of_varied_lengths_at_the_services_port_is_stopped_though_caches_give_only_means` |
| Behind hidden drops, a flood that has changed and one that has not. | A coarse rule stays. | `behind_hidden_drops_a_coarse_rule_stays_whether_or_not_its_flood_has_changed` |
| A flood that changes after its last sample, and one that does not. | The rule is narrowed, and the change is a new flood. It was stopped within 500 ms in all of 60 runs. | `a_flood_that_changes_just_as_its_rule_is_narrowed_has_a_new_floods_deadline` |

Counters for each match would decide the second. But posted counters are by target, and FlowSpec cannot let a thin leak through.
