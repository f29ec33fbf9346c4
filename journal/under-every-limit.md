# Trouble under every limit

## The problem

Used as a carrier's operations team would use it, floodwall saw only what crossed a limit.

- 120 Gbit/s through a 100G exchange port, spread over 100 customers, raised nothing, and filtering it took 100 orders.
- A customer who averages 51 Mbit/s got 1.8 Gbit/s of NTP, and nothing was raised.
- With no rule, nothing said what a customer's traffic was made of.

The aim was to answer all three with the samples, counts, minutes and alerts that there were, and to delay no block. The figures below are from debug builds on two shared cores, so they compare and are no claims of speed.

## Describing any traffic

| option | why not |
| --- | --- |
| Ask a replica, as a flood's description does. | That question is about one target inside one row, and lives in the detector's state. A customer with 50,000 rows would be 50,000 questions on the thread that proves floods. |
| Send the collectors a customer's rows. | 50,000 rows to 200 collectors are about 60 MB for one question. |
| **Ask the collectors directly, with the name and up to 64 networks around its rows.** | Chosen. Each collector checks the owner in the plan that the question names. |

A collector answers one question a tick, after that tick's alarms, and then rests in proportion to the specimens that it read. Sixteen clients asking without pause got 55 answers a second, each within 0.41 s, and raised a collector from 4% of a core to 11%. The thinning of the held specimens was not counted in that rest at first, and now is. One answer takes 30 to 130 ms with 100 or 50,000 customers.

A copy is left out by the collector's present list of spare sources. Going by each period's own list was rejected, since after a collector's death its partner's past would then be left out too.

A customer's token got a 503 for a minute after it gained addresses. That made a client retry for a minute, so it now gets an answer of zero seconds.

## Counting links

| option | why not |
| --- | --- |
| A message of its own, beside the deltas. | Copies, resends, closes, the replicas' copying and the agreement on minutes would each be needed twice. |
| Links as hosts of a reserved range. | Real traffic to that range would count for a link, and every reader of a sketch would have to know. |
| Sums by second in the collector. | A flow of a minute would touch sixty sketches in each parcel. The sketcher's runs already solve that. |
| **A second sketcher whose hosts are links' numbers, and a part of its own in the sketch.** | Chosen. |

A close states what its stream's sketches have carried. With the customers' total alone, a lost delta that held only a link's traffic to nobody would have left the window complete, so links are in that sum too.

With 20,000 links at 29,000 records a second, the nodes together went from 55% of a core to 64%. The leader took 3 points of that for reading every link twice a second, and the replica that answers it 3. That is a cost for each link and not for each record, and it is over the aim of 5% on so small a cluster. Replicas now give the leader only the links that are near their share or have an alert, and what that saves has not been measured.

The example `sketch_costs` times the counting lane alone, in a release build, at 200,000 records a second. These are the medians of three turns on a busy machine, in nanoseconds a record. A whole cluster spends about 1,500.

| links that one collector hears | collector | each replica |
| --- | --- | --- |
| the code before links | 44 | 4 |
| none | 51 | 3 |
| 20 | 59 | 3 |
| 500 | 62 | 4 |
| 20,000 | 152 | 31 |

The first two rows' turns ranged from 43 to 52 and from 31 to 51, so they cannot be told apart.

Counters from sFlow were not used. Flow export has none, and they come 20 s apart.

## Judging a link

The first idea was bytes against speed. A link that is full of 64-byte frames then shows 55% in flow records, and 76% in packet samples. So the load adds 20 bytes to each packet, and counts none as under 84. Whether a flow record also leaves out Ethernet's 18 bytes is not known for sure, so those are not added.

Five seconds of a 1G link at 1 in 1,000 are about 600 samples, which cannot tell 98% from 90%. So any unbroken span from 5 to 60 s may prove it. In simulated time, 200 such links at 87% for ten minutes raised nothing, and all had an alert within a minute at 100%. On real processes with dual export, the 120 Gbit/s raised its alert after 6.5 s.

## The order for a link

Picking the heaviest rows by their samples picks the luckiest, so their sum is too high and the link stays full. Taking a margin off each row fails where rows have few samples. So one half of the samples ranks the rows, and the other half weighs them. Where 25 of 100 equal rows were needed, 200 simulated orders took too few at most twice, and never over 29. On real processes 35 to 39 rows were picked where 35 would do, in 0.15 s. Rows that have the order already come first, so a repeated order added none.

## Baselines

| option | why not |
| --- | --- |
| A series for each customer that is over its floor. | 5,000 customers are 35,000 questions to each shard for every hour, and again for every new leader. |
| The minutes' breakdowns by customer. | Each decodes a whole minute, 420 times an hour. |
| A running estimate in the ledger. | It is a second store, and a chart could not show what it had been. |
| **Every customer's entry from the minutes' index, ten minutes at a time.** | Chosen. The chart runs the same code on one customer's series. |

A median keeps up to 512 values of two bytes. An idle customer's minutes count as zeros, so its first flood is flagged. Those from before it joined do not count, and nor do minutes in which no router exported at all, or every customer would be unusual on the day that the routers are connected.

The minute before an alert was left out at first, as its flood may have begun there. A new leader then found only four minutes where the last had had five, ended the alert, and learned the flood. Now every leader leaves out the same minutes.

Over 15 simulated days of 150 customers, with peaks of up to six times the trough, weekends, growth, partial hours and unsaved ones, all 97 floods of ten times the usual were flagged within two minutes, and nothing else was. That leaves out the first day, whose baseline knows nothing of the hour. On real processes the 1.8 Gbit/s of NTP was flagged 7 s after its first minute, and the alert outlived its leader.

## Many warnings at once

With both settings on for 50,000 customers, judging took the leader about 0.4 s of processor time a minute. A `warn_at` of 1% then raised 31,000 warnings. A customer's unusual minute was still flagged 7 s after its end, and a flood at twice its limit was blocked 0.83 s after it was ordered, which includes up to 0.3 s until the exporter read that order.

That run showed three faults. Lists went by id, so the one unusual customer stood among 31,000 mild warnings. One bound of 50,000 served all kinds, so mild ones could have kept a full link's out. And a finding with no room would have been put in the log again every two seconds. Now each kind has a rank, which orders the lists and gives the graver kinds more room, and the leader offers only what has room.

## What remains

- A carrier whose every minute is partial learns no baseline. A minute's count of complete seconds could bound what it lacks.
- A lasting rise keeps its alert for a week, since its minutes are left out.
- Unusual traffic goes by bits only, so a flood of small packets must also multiply those.
- A link's description and order see only what goes to customers.
