# One write to the edges for each flood

## The problem

With 1,000 floods and 400 enforcers, controllers and enforcers took about a quarter of the cluster's CPU. In 0.3.0:

- Each of three controllers sent each flood's provisional filter and then its commit. A pace held that to 50 writes a second, by
  making a flood wait for a turn.
- Each change copied and compared the whole rule set, on the controller and again on every enforcer, which kept a copy for each controller.
- Each enforcer reported its installations four times a second to three controllers, and saved the whole set every second.

## The roofline

After the copying was gone, an enforcer's profile was flat: about 40% in the kernel, and no function of its own above 2%. It woke 72 times a second
at some 70 µs each, with a cold cache. So the cost is the number of messages.

A flood must reach every edge within a few milliseconds, so the floor is one message to each edge for each flood: 28 a second in this load. An idle enforcer
also sends six pings and three reports a second, and gets six pongs. Through the whole run that is about 410,000 messages for the floods and 120,000 pongs from
the controllers. They now send 710,000, those to other nodes included.

## What changed

| change | |
| --- | --- |
| A change names every rule that it touches, so it applies to any version from its first on. | A node keeps one set, and a message costs what it changes. |
| Only the leader sends at once. A follower holds its filter until the commit shows that the leader has sent it. | Six writes become one, and no flood waits for a turn. |
| A commit travels in the next provisional message, or alone after 160 ms. | As two messages, the two could wake an edge twice. |
| Collectors and aggregators hear of commits at most every 200 ms. | They go through the whole set each time. |
| From 400 edges on, installations wait for each second's report. A set of 1,000 is saved every 10 s. | `installed` shows up to a second later. |

A commit can overtake its provisional filter while that waits out the 8 ms between writes. The first version then treated it as a mere confirmation, and would have held the
flood for 160 ms. A commit that answers an unsent flood is now as urgent as the filter.

## Measured

One virtual machine with 8 AMD EPYC cores ran all 415 nodes and the routers. The load keeps the carrier's floods and edges and little else:

```sh
floodwall bench --preset carrier --scale 0.1 --enforcers 400 --floods 1000 --customers 5000 --addresses 200000 \
    --limit-records 40 --rate 250000 --dashboards 0 --seconds 50 --seed N --binary BUILD
```

The figures include the benchmark's polling of the edges. The builds ran alternately, with seeds 11, 12 and 13.

| | 0.3.0 | now (8aebf5a) |
| --- | --- | --- |
| enforcers, cores | 2.57, 2.49, 2.51 | 1.42, 1.39, 1.35 |
| controllers, cores | 0.78, 0.74, 0.75 | 0.74, 0.72, 0.68 |
| a host flood, from detection to the slowest edge, p50 (ms) | 24, 23, 23 | 11, 11, 10 |
| p99 | 100, 66, 92 | 28, 28, 24 |
| longest | 163, 85, 117 | 76, 64, 33 |

With the leader paused among 200 more floods, it was 15 ms at p50, 50 at p99 and 108 at the longest. The goal of 20 ms at p99 is missed here, where 400 processes
take turns on 8 cores; p90 is 16 to 19 ms. The controllers now also keep the record of attacks, which is about 7% of their time.

The steps were run once each, most under a profiler and beside other changes, so they show only the trend:

| after | enforcers | controllers |
| --- | --- | --- |
| changes and not sets; only the leader sends | 2.07 | 0.86 |
| fewer reports and saves | 1.81 | 0.90 |
| commits in the provisional message | 1.65 | 0.80 |
| followers hold for 80 ms and not 40 | 1.48 | 0.76 |

## What is left

Followers still sent 22% of the filters, against 24% with the shorter hold. The guess had been that nearly none would, since only 2 of 949 commits took over 64 ms. The likely
reason is that each miss makes a follower send at once for 1.5 s; that was not traced. A shorter spell would save up to a fifth of the messages, and make more floods wait 80 ms when
the leader is paused. Time to block comes first, so it stays. A note from the leader that it has sent a filter would not depend on the disk, and would also help between distant
sites, where every commit takes longer than the hold. It was not built.

Readings and the quiet count were left alone. With 1,000 rules and no drops they take 6 ms a second (`examples/rule_costs.rs`).
