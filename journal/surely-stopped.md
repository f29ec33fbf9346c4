# When traffic counts as stopped

## The problem

A rule could say `installed` while all of its flood passed. Real packets through softflowd, pmacct and nftables showed that for six ordinary kinds of export. Matches were chosen on [lengths and flags that no packet had](bugs/matches-on-what-no-edge-sees.md), whatever they [might hit counted as stopped](bugs/unsure-traffic-counted-as-stopped.md), and [the edge's counters were ignored](bugs/no-drops-changed-nothing.md).

## One test for the search and the sums

A record stands for a set of packets that an edge might see. It is stopped only if the matches hit all of that set. `Headers::are_stopped_by` decides this for the search, the follower and the collectors' marks, which had three different tests before.

- A counted length of up to 46 bytes may be padded, and one over 1,500 may be merged or reassembled. Both stand for any length up to their own.
- A union of flags shows only which flags no packet has, unless it has just one.
- A large record that says nothing of fragments may hold later ones. A smaller one need not be doubted, since its datagram's first fragment is sampled as often, and brings the match on fragments.
- A mean is no length, except as below.

If the exact sums prove a leak that the specimens do not show, the rule becomes coarse and is not narrowed again. Before, it was narrowed 150 ms later on the same specimens.

## Means

| option | result |
| --- | --- |
| Believe a whole mean that three flows share, as before. | Flows from one tool always share their mean, and 6,000 of 6,000 packets a second passed. |
| Borrow the length of a single packet like the flow, as before. | It was not kept for floods. The collectors cannot borrow, so the sums would prove a leak that the search does not see. It still serves for the usual traffic. |
| Believe a sampled flow's whole mean only if a single packet has that length. | A flood in records of eight packets, each of its own length, cost its service 82%, where none is needed. |
| The same, or if twelve different whole means lie near it, with under a quarter as many others. | That pair passes again. This is the one in use. |

An unsampled flow's mean is never believed. Flows of one length have the same records as flows that repeat a long and a short packet, so one of the two must get the wrong answer. `a_flood_of_varied_lengths_at_the_services_port_is_stopped_though_caches_give_only_means` holds the side of the limit.

One belief is left. Once a rule has an automatic match by length, the collectors take any sampled flow with a whole mean inside it for stopped. Samples of unlike lengths also give single packets and uneven means, which count as passing, so such a flood is understated and not hidden.

## Merged segments

nftables cannot see the segment size of a merged packet. Matching every multiple of a length would soon hit all longer packets, the service's among them. So only a match that takes 1,500 bytes also takes what is longer. Trains of shorter segments are left to the counters, which nftables always has.

## Believing the counters

The account compares the export that a filter should hit with what the edges dropped, in seconds that every edge had that filter and counted. The thresholds are reasoned, and were not tuned.

- The drops must be under three quarters of that export, the difference must be half the limit, and the rest must be over the limit.
- That must hold in three seconds in a row. Posted counters get fifteen, since routers renew theirs slowly.
- It must also hold over the filter's last minute, since a flow cache spreads a pulse over seconds that had none of it.
- For TCP, the share of the bytes counts if it is higher, since a merged train is one packet to the kernel.
- Later drops beyond the export count too, since a cache spreads a growing flood back over its earlier seconds.
- Exported bytes may be those of frames, so each packet owes 128 fewer, down to a bare header.
- A simulated edge drops nothing, so it gives no evidence.

## Real packets

`regressions/matches/random_floods_are_stopped.py` sends forty random floods through nftables, with the counters out of play. These are the floods of its first seed that were still over their limit after 40 s.

| exporter | 0.6.0 | now | the last second over the limit now |
| --- | --- | --- | --- |
| softflowd, unsampled | 12 | 0 | the second |
| softflowd, 1 in 3 | 3 | 0 | the second |
| pmacct's IPFIX, unsampled | 11 | 0 | the third |
| pmacct's sFlow, 1 in 2 | 0 | 0 | the first |

A second seed ran beside other tests on the same five cores. All of its 160 floods were stopped too, but the slowest took 9, 3, 6 and 2 s. Whether the load explains that was not checked.

Later, 0.6.0 took three turns with commit fd5a312f on 32 AMD EPYC cores that ran nothing else. Each turn ran both seeds behind all four exporters side by side, on four cores each. Each cell has the three runs of seed 1, and then those of seed 2. A flood ends after 40 s.

| exporter | build | under the limit within 3 s, of 240 | slower, of 40 | the last second over the limit |
| --- | --- | --- | --- | --- |
| softflowd, unsampled | 0.6.0 | 158 | 12, 13, 10; 16, 16, 15 | 40 in all |
| | fd5a312f | 238 | 0, 0, 0; 1, 1, 0 | 2, 2, 2; 5, 5, 2 |
| softflowd, 1 in 3 | 0.6.0 | 203 | 5, 7, 4; 7, 7, 7 | 40 in all |
| | fd5a312f | 240 | none | 2 in all |
| pmacct's IPFIX, unsampled | 0.6.0 | 165 | 11, 11, 11; 14, 13, 15 | 40 in all |
| | fd5a312f | 234 | 1, 0, 3; 1, 0, 1 | 4, 3, 10; 4, 3, 4 |
| pmacct's sFlow, 1 in 2 | 0.6.0 | 240 | none | 1, 1, 1; 1, 2, 1 |
| | fd5a312f | 240 | none | 1, 1, 1; 1, 2, 2 |

The promised 3 s run from the records' arrival, but the script counts from the first packet, and a cache adds a second or two. So the five floods of 4 s and the two of 5 s may or may not have been late. **The one that was over its limit in its tenth second broke the promise.** It was seed 1's second flood on 198.18.19.7. Whether it was blocked late or leaked afterwards was not traced.

## Two attempts that are not in the product

Other rules have since mended [the matches](matches-that-leak.md#the-rules-in-use) and [the totals](bugs/total-blocked-too-many-hosts.md).

- **Fine matches are never given up.** `Follower::keeping` kept every selector unless the rule was coarse. That mended `known_issue_narrower_matches`, and one of the [16 leaking seeds](matches-that-leak.md) still let a stopped flood through. But one of five mimics at three quarters of the limit then got its service's acknowledgements dropped, and why was not traced.
- **A total's picks go by address where their loads differ by under two deviations.** The picks then no longer depended on small differences. But in one seed a rest that was exactly at the limit got its next rule 180 ms later than it was owed.

## What it costs

Thirteen pairs of services and floods ran on real processes, behind sixty sampling routers, with three seeds. A tenth of the flow records had several packets.

| | collateral | above the best answer | flood dropped | median time to block |
| --- | --- | --- | --- | --- |
| 0.6.0 | 11.1, 11.9, 11.3% | 1.7, 2.5, 1.9 points | 99.1, 99.4, 98.7% | 0.32, 0.31, 0.36 s |
| now | 11.7, 11.7, 11.9% | 2.2, 2.3, 2.5 points | 99.6, 99.7, 99.8% | 0.38, 0.43, 0.39 s |

The second build was less optimised and shared its cores, so the times are not comparable.

Behind an unsampled flow cache the cost is large. A flood on the service's own port, in flows of several packets, now gets its whole protocol dropped. Three of the scripts in `regressions/matches/` end so. A match by port or flags on large packets also takes a second route, for fragments.
