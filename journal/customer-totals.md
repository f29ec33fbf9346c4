# A customer's total has a home

## The problem

A carpet can keep each of a customer's rows under its limits and still fill the customer's port. The rows lie on any shards, and a customer may have 50,000. The total must be judged as any limit is: over a sliding second, with the tests of chance and of slack, within three seconds. It has no prefix of its own to block.

## Where to judge it

| option | for | against |
| --- | --- | --- |
| Put all of a customer's rows on one shard. | Nothing crosses shards. | The largest customer's counting becomes one thread, which [placement](placement.md) exists to prevent. Setting a total would move rows. |
| Add up the shards' figures at the controllers. | Collectors do not change. | Chance and slack need each source's samples and their times, so the controllers would need a second detector. No shard can tell that the sum is warm, so each would report every customer all the time. |
| Add up the counting lane's windows. | They exist. | They are whole seconds and wait for late records, so a burst across two is missed. They include trusted traffic. |
| **Give the customer a home shard.** | A row that is cut into pieces is already judged so. | One shard reads all of a warm customer's sums. |

Only the last was built. A cut row's home gets signs for the whole row, and a copy of each exact sum once it is watched. A customer is one more level of that:

- Its home is a hash of its name, so no change to its rows moves it, and the plan holds nothing new.
- Collectors draw signs for the total at a rate set by its limit, not by its number of rows. A cold customer costs its home only those signs.
- A warm one has the fewest prefixes that hold its rows watched. For 50,000 scattered rows that watch is about 700 kB, by calculation.
- The home reads those rows' logs together, and gives them to the same `prove` and `choose` as any target. It pauses for 50 to 400 ms between looks, by how much it read.

With 50,000 scattered rows on three shards, 8,000 samples a second of usual traffic and 32,000 of flood, the rules came 400 ms after the flood began, in simulated time. There were 126, and 125 would leave exactly the limit. Nine simulated seconds took 3.0 s on one thread of a busy machine, for two forwarders, three detectors and the test's own traffic. No real cluster has run such a customer.

## Which targets

The true minimum is one rule on the widest prefix, which would block rows that have no flood. So each row offers one target, the narrowest with three quarters of its flood. The heaviest are taken until 0.98 times the limit is left. Those that have not risen come last, or a customer's busiest service would be blocked for a flood elsewhere. A flood that is about to get its own rule is left out first.

The first version took 12 rules where 11 were enough, at a worth of 100: a fraction of a second made what was left look too large. A rule is never taken back, so while there is time to wait, a further pick now needs the rest to be over by 1.5 deviations. For four seconds, more are picked with no new test of chance.

An even carpet on 16 rows at twice the total needs 8 rules to reach the limit, and 9 to be under it. Under random sampling, with 20 seeds each:

| worth | first rules, ms | rules after 2.7 s | after 12 s | blocked at 0.75 times |
| --- | --- | --- | --- | --- |
| 1,000 | 480 to 560 | 8 to 9 | 9 | none |
| 100 | 660 to 1,020 | 7 to 9 | 9 to 10 | none |
| 20 | 1,840 to 2,420 | 5 to 8 | 7 to 9 | none |

So with few samples in each row, too few were picked at first. At 0.89 times a total worth 100, 5 of 20 runs got a rule, and 4 of 20 did under a row's own limit of about that worth.

### The lucky rows

The rows that look heaviest are in part the lucky ones, which makes the rest look lighter than it is. The ignored test `customers::table` plays the same carpet on 300 new seeds. Each cell counts the runs with one to seven rules after 2.7 s, and then those with over ten after 12 s. In 7 runs at a worth of 20, nothing was proved by 2.7 s.

| form | worth 20 | worth 100 |
| --- | --- | --- |
| As above. | 210, 0 | 73, 0 |
| Once there is no time to wait, draw each risen row's load towards their mean, by the part of their spread that sampling explains. | 34, 3 | 60, 0 |
| In place of that, judge the rest also by its samples since the first picks, which had no part in picking. | 203, 1 | not run to its end |
| Both. | 34, 13 | 21, 1 |
| **Both, the second from 100 samples on.** | 34, 3 | 21, 1 |
| The same, and draw the loads together at every pick. | 34, 3 | 27, 1 |
| Both, and aim one deviation under the limit. | 4, 112 | 3, 7 |

The bias is gone: at a worth of 20 the first rules are 8.6 on average, where they were 6.9. What is left is the chance in the total itself, which 75 samples give to 12%. A flood at twice the limit
whose samples show 1.7 times has the samples of one at 1.7 times, for which seven rules are the fewest. The last row shows what it costs to be surer, so doubt is left to cost time.

### Whole classes

The rules take whole classes. Finer matches are chosen at a target's own shard against its own limit, which such a target has not crossed. A crossing could carry the share of the total that the target may keep, but that is not built.

## When they end

Each target is under its own limits, so by itself it is always quiet, and its rule would end each minute only to be made again. A total's rules are therefore judged together. Each second the controllers name their targets to the home, so a new leader or a restarted replica needs no state. The home reports what no rule matches. [The account](account.md) adds what the total's rules match, with their drops and doubts.

At first the home sent no reading of a second in which any collector or router was silent. That held the rules, but their records then gave a flood of 12 s as at least 1 s. It now sends what it has heard as a lower bound, which can show a flood and never quiet.

A reading comes too late for a flood that returns in a rule's last second, so the home also sends a crossing that holds the rules at once. It does not say which routers carried the flood, so any silent router holds them.

## What it costs

`floodwall bench --preset carrier --scale 0.5 --seconds 30` ran on 724b5cc7, on 32 cores of an AMD EPYC, three times as it is and three times with `--limits customer_pps=5G,outbound_pps=500k,unlisted_pps=1M`. That gives every customer a total, and opens both [lookouts](lookouts.md). Every run blocked all 503 floods, with no false, late or over-wide block. These are medians and ranges.

| | none set | all three set |
| --- | --- | --- |
| cores, whole cluster | 9.42 (8.93 to 9.47) | 10.20 (10.07 to 11.04) |
| cores, collectors | 4.96 (4.66 to 4.96) | 5.57 (5.50 to 6.10) |
| cores, aggregators | 2.29 (2.16 to 2.37) | 2.46 (2.45 to 2.56) |
| PSS, MiB | 5,736 (5,731 to 5,755) | 6,305 (6,280 to 6,316) |
| time to block, median, ms | 516 (516 to 519) | 519 (519 to 520) |
| time to block, 99th percentile, ms | 635 (632 to 637) | 638 (638 to 661) |

Together they take 8% more processor time, mostly at the collectors, and 10% more memory. In the run of 11.04 cores the machine waited for its host, and the generator fell behind. This is the cost of keeping watch: no flood was aimed at these limits, and they were not measured apart.
