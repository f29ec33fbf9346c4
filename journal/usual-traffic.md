# Usual traffic is a profile of ten minutes

## The problem

Usual traffic was the ten seconds before a flood. A flood that grew slowly was in those seconds, so its rule took the whole protocol, or dropped the service and let the flood pass. A restart lost them. A review called a flood usual after half a minute. Each gap had its own stand-in: a window recalled from the replica's counts, and calm traffic that was kept under an operator's order.

## The design

A collector keeps specimens by periods of 5 s, for ten minutes, and notes which targets had rules in each (`forwarder/profile.rs`). The periods share 80,000 specimens, and each is saved as it ends. The collector judges nothing, since it sees only its part of a target.

A replica adds the periods up (`detector/usual.rs`). It leaves out those under a rule, over a limit, or plainly busier than the median. Before a flood it takes the last plateau, and with no flood the older half. A sudden flood is still compared with the last ten seconds, which have far more samples and the newest services.

## What was tried

| form | result |
| --- | --- |
| A mean of old and recent traffic | It hit a service that had just grown in 3 of 20 runs. |
| Bands that keep one specimen in eight at 10 s and at 80 s, and drop what a rule hits | It parted ramps, but by calculation took 3.7 times the specimens' 12 MiB. A coarse rule also erased the service from before the flood. |
| Periods, and always the older half | An independent check began a service 35 s before a ramp. All of it was dropped, with a collateral of 0, where 0.7.0 was right. |
| Two thirds of the last plateau and a third of the older half | A new service then seemed to have risen by half, and was hit in 3 of 20 runs. |
| **The last plateau alone** | It was hit in none of 20. |

Chance can make the end of a very slow rise look flat. At 1% a second beside a service at 0.7, 4 of 60 rules then took the whole protocol. A plateau must now be under 0.85 times the limit, and none of those 60 does.

A flood counted as slow if it had added less than half to the traffic of 2 to 10 s before. At 5% a second that was a toss-up, and the service was hit in 6 of 20 runs. Comparing with the last 2 s as well made that none.

The same check found that a subnet's profile lacked all the traffic of a host with an order. Only what the order hits is left out now.

## Measured

`profile::table` plays 20 seeds of each case at a worth of 100. Each cell has the runs in which the service was hit, and those in which the flood passed.

| case | 0.7.0 | with 8 s known | with 120 s known |
| --- | --- | --- | --- |
| a ramp of 2% of the limit a second | 17, 3 | 0, 0 | 0, 0 |
| 1% a second, beside a service at 0.7 | 6, 2 | 1, 1 | 1, 0 |
| 5% a second | not run | 2, 0 | 0, 0 |
| 10% a second | not run | 1, 0 | 0, 0 |
| a service that has just begun or grown, before a sudden flood | not run | 0, 0 | 0, 0 |

The cost was taken from one collector at its share of half the carrier, with `floodwall bench --preset carrier --scale 0.0333 --collectors 2 --seconds 100` and a debug build on a busy machine.

| for each collector | MiB |
| --- | --- |
| the profile, once it is full | 5.4 |
| the open period | 1.0 in the first 80 s, and 0.1 after ten minutes by calculation |
| the newest second, which [storms](borrowed-matches.md) need | 3.5 |
| the other seconds, which are now nine and not ten | about 1.7 less, by calculation |

Thirty collectors then take 220 to 245 MiB more, or about 4% of the cluster's 5,600. The database's cache could have added 4 MiB to each, so the file is closed between writes. By `perf`, the profile's functions took 0.3% of a collector's time, before that change.

One run of a release build at half the carrier, on an idle machine, agrees. Its 30 profiles and open periods hold 192 MiB by the table above, which is 2.5% of that cluster's 7,758. Of 47,374 samples by `perf`, 65 were in the profile's own functions. Adding the functions that it may be inlined in, all database work and all stable sorts makes 846, or 1.8%.

## Ramps that a lucky span proves

In 13 of 300 ramps the rule still hit the service or let the flood pass. The short past and the wide ranges were the wrong suspects. In each run that was traced, the profile had not been used at all. A ramp is proved by its luckiest span, which showed up to 1.7 times the limit at a true load of about 1.1. That passed for a sudden flood, so the last ten seconds became usual, with the flood in them.

A flood is now sudden only if it is so after three standard deviations are taken off. A floor under the search's scale changed nothing. Two of the 13 were right at first, and were then narrowed by a range of source ports that spared nothing but chance. Such a range is now left out of a match. None of 600 ramps fails, with 8 s or 120 s of past.

## What remains

A ramp that is slower than the profile, or than chance lets a plateau show, sends what a growing service does. A flood that stays under the limit for over half of the known time sends what a service does.

Recalled windows are gone. So if every collector of a target loses its disk just as a flood begins that is under the limit by itself, the rule goes by which kinds are unusual.

The final check of 0.7.0 once saw a rule drop a host's steady UDP behind a flow cache, on an overloaded machine. That was never traced. Seven runs of `detect/flow_cache_rule_takes_innocent_protocol` with the profile, on a machine at three to four times its cores' load, had it in none of 56 filters.

`steady.rs` stays. It keeps a probe in the last ten seconds from making a flood inseparable, and the profile cannot tell that probe from a new service.

The `alarm` crate was meant to shrink, and grew by about 500 lines. The stand-ins and the plain watches that went were shorter than the profile, its reader and borrowing together.
