# Straight to the shards, or through a tier

Every collector sends each of a shard's three replicas a delta at each tick. At ten times the carrier, with 36 shards
and a 100 ms tick, that is 648,000 messages a second. Sketches add, so a tier of mergers could sum the deltas of a
group of collectors first. The question was whether to build it.

## Fewer messages without a tier

- **Larger shards.** Cheaper merging doubled what a shard takes, so ten times needs 36 shards and not 80.
- **Fewer acknowledgements.** Five a second made up a third of the messages between collectors and replicas. Above 100
  collectors they now go half as often, unless something is being resent.

## What a tier would save in merging

`cargo run --release -p sketch-experiments -- tiers --times 10` runs 60 of the 600 collectors on one core, with no
network. It favours the tier: a merger is not charged for encoding, and its output is as small as one sketcher over the
whole group could make it. One run each, on a busy machine. All figures are for one record.

| load | collectors to a merger | entries | bytes | merger (ns) | each replica (ns) | three replicas and two mergers (ns) |
| --- | --- | --- | --- | --- | --- | --- |
| 1× | no tier | 0.57 | 2.84 | | 44 | 132 |
| 1× | 20 | 0.40 | 2.05 | 32 | 33 | 163 |
| 1× | 60 | 0.35 | 1.87 | 50 | 29 | 186 |
| 10× | no tier | 0.64 | 3.77 | | 75 | 226 |
| 10× | 20 | 0.53 | 3.12 | 25 | 62 | 235 |
| 10× | 60 | 0.50 | 2.92 | 45 | 61 | 272 |

There are two mergers for each group, since no step may have a single node in it. The replicas' cost at 10× is
overstated in all three rows, because they get a tenth of their load over all their addresses.

The guess was that summing twenty collectors would remove most entries. It removes a sixth: busy hosts are already
one entry at each collector, and the long tail seldom repeats within 100 ms. **A tier saves nothing in merging.**

## What it would save in messages

Groups of 20 would cut 648,000 messages a second to 77,000. On loopback a message costs [30 µs](transport.md), so that
is 17 cores. On [separate machines](measured-0.3.0.md#one-site) it may cost more. From 1× to 3×, with the same
records for each node, a replica got 2,400 more messages a second and used 0.13 more cores, and a collector sent 480 more
and used 0.017 more. Laying all of that to messages gives 88 µs each, and a saving of 50 cores.

Carrying the measured runs forward, ten times without a tier takes 108 replicas at 0.8 to 0.95 of a core, 600 collectors
at 0.09 to 0.1, and 6 cores for the rest. That is 145 to 170 cores, or 1.3 to 1.5 times the carrier's CPU a record, where
the goal is 1.3. With a tier it would be 17 to 50 cores less. **Both are estimates.**

## The decision

The flat design stays. It passed at five times with 1.10 times the CPU a record, and with 600 collectors at a lower
rate. That ratio is flattered by the 400 enforcers, whose cost is the same at every size: collectors and aggregators
alone grew 1.39 times.

A tier would add a hop and up to a tick to every block, and a role to run. It would also take from the replicas what
completeness rests on: each collector's own deltas, which they count once and add up to its close. Two mergers cut their
batches differently, so one's could not stand in for the other's.

## What ten times then showed

[It ran](scale.md#ten-times), flat, and blocked within 640 ms. It took 199 cores, where the estimate above was 145 to 170.
Doubling the tick to 200 ms removed 390,000 messages a second and saved 31 cores, which is 79 µs for each with all that
is done for a delta. So a tier could save some 60 cores of the 199, less its own work. But doubling the tick also added
170 ms, with 110 left under the goal, and a tier adds a tick too.
The work for each delta was cut instead, and ten times then took 134 cores, which meets the goal with no tier.

Most of those 170 ms turned out to be a bug in the collector. So a longer tick, at about 50 ms, is still the first thing to
try beyond ten times, and a tier the second. No tier has run in a cluster.
