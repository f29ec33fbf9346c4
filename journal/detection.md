# Judging two million hosts over a sliding second

## The problem

Any one-second span of any host, subnet or row may cross its limit, records arrive late, and the answer is wanted
within milliseconds. A ring of 40 slices for each of 2 M hosts, in two units and 16 classes, is 20 GB a replica.

## Options

| option | why not |
| --- | --- |
| A ring for every host | The memory above, and a sweep to expire it. |
| Fixed seconds | A burst at 1.5 times the limit splits into 0.75 and 0.75. |
| Coarse counters, then a ring once a host is warm | What came before the promotion has no slices. It is either lost, which delays the block, or guessed, which can be wrong. Subnets cannot see their cold hosts either, and need to (below). |
| **Logs and rooms** | Chosen. |

Only the last was built; the others fail on paper.

Merging appends each entry to its subnet's log, and takes its weight off the *room* that the host, the subnet and
the row have left. When a room runs out, the logs are read and the target is judged exactly, which also gives the
true room. A verdict is a pure function of the logs, so late records, failover and rule changes need no special
case. The rooms can only be wrong about when to look, and a randomised test compares them with brute force.

## Not blocking too widely

The obvious rule, "a subnet less its hosts that are over their limits", blocks the subnet first. With background
at 0.98 of a subnet's limit, a host flood lifts the subnet in 140 ms and needs 710 ms to cross its own limit.

Waiting a second before any wide block would be safe, and would put subnet floods past the one-second promise.
Instead the recent traffic of hosts that are on course to cross is set aside. In the tests, a flood over a whole
/24 is then proved within 600 ms, and one over 30 hosts at two thirds of their limits within a second.

The first version chose its bar by whether exporters had reported the *judged* second. A host with half its flood
700 ms late then looked too slow in the *next* second, was cleared, and its subnet was blocked. The bar now
follows how far behind exporters are at the moment of judging.

Classes had the same trap. At the crossing, the largest class is often the innocent one, so they are ranked by
their rise over the second before. Projecting a class's rate forward, to cover a second vector sooner, was
rejected: an exporter that stamps a whole batch with one time makes any class look ten times too fast.

## What it costs

The design was estimated at 35 ns an entry, and measured at about 450 at the carrier load. It is bound by memory.
An entry touches the owners' table, a hash bucket, its cell, the log's tail and a room. Twelve replicas and sixty
collectors share one last-level cache, so nearly all of those miss.

Carrier load for 26 s on a 32-core virtual machine, `floodwall bench --preset carrier --seconds 26 --floods 200`:

| commit | change | aggregators' cores | time to block, p99 |
| --- | --- | --- | --- |
| 3d17d40 | one entry at a time | 11.9, 11.9, 11.8 (saturated) | 8.1 and 11.0 s, floods missed |
| 92db171 | short passes that overlap the misses; an index by /24 | 9.6, 10.0, 8.4 (the last with huge pages) | 723 and 726 ms |
| e6c237f | blocks appended a part of the address space at a time; rooms carried across seconds; replicas compact in turn | 9.2, 10.0, 9.5 (the last two on a contended host) | 599 and 613 ms |

The last step was meant to cut the misses sixfold, and did not measurably cut CPU at all: a tick brings only
about ten entries for each subnet, and the cache is cold again by the next. It did remove the stall at the top of
each second, when every cell used to be judged at once.

The same 92db171 that passed for 26 s collapsed in a two-minute run on a host that gave it too little CPU: 893 of
1,000 floods missed, and 30 GiB in use. At 0.8 of a core, a replica has no margin.

A spray over an IPv6 /32 was the other surprise. Each of its 65,536 light subnets was looked up across four
seconds at every judgement and reading, which froze all three replicas for seconds. Light subnets are now passed
through in one sweep.

What is left in the profile: the log's tail and the room (about a third of a replica's time), finding the owner
and the cell (a quarter), compaction and its allocations (an eighth). Having collectors send the row's number
would remove most of the second.
