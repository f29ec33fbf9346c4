# Choosing a flood's matches

## The problem

0.5.0 dropped the whole protocol or signature that carried a flood. On a corpus of 13 pairs of a service and a flood, that also dropped 70% of the service's packets. An oracle that knows which packets are the flood's drops 9.4%, since one pair cannot be separated. A prototype in Python reached 11.6%, but it saw every sample in one place and knew one limit in packets.

## Getting shapes to the replicas

A collector packs each record's header fields into a `Shape` of 20 bytes, in which a missing field is unknown. It draws *specimens* with the same chance as signs, which is about 128 a second for traffic at its limit. It keeps them for 10 s, in at most 12 MiB. When a watch starts it sends those that it has, and then the new ones with each alarm. A specimen has a weight, so the collectors' lists merge by being joined.

| option | result |
| --- | --- |
| A shape on every exact sum | A large flood behind one router is a few sums, and so had too few shapes. Each piece took 30% more memory. |
| Shapes in the records that collectors keep for 160 s | The same memory would have held half as many records. |
| Sending the specimens of traffic that a rule already hits | A test's alarms grew from 4 kB to 136 kB. Two seconds after a rule has settled, these are drawn at an eighth of the rate and sent only on request. |
| **Specimens beside the sums** | Chosen. |

Specimens never prove a flood. Collectors hold each rule's matches, and mark an exact sum when its records are surely hit or surely pass. A proof that a rule leaks, or that a wider target is flooded, uses only those marks. A mark names the version of the rules, and is cleared when its rule changes.

## The search

`crates/shard/fingerprint` thins both sides to 256 cells, so that a candidate is a bitset. It picks at most eight matches, of 64 TCAM entries in all, which leave the target under each of its limits. The usual traffic is that of up to 10 s which ended before the flood began. It is never renewed, so a flood cannot become usual.

A `Follower` stays with one flood. It keeps the samples that a match was chosen on, since an edge may hide what it drops. For 10 s after a proof it mends lesser leaks too. After 1.2 s of leaking it takes only matches that surely stop the flood, and after 2.4 s and two failures the whole classes. Each replica has a budget of 8 million candidates a second, with bursts of 2 million. Beyond that a rule starts coarse and is narrowed later.

These guesses were wrong:

| guess | what happened |
| --- | --- |
| The proof's classes hold every vector. | A flood of five vectors was over its limit for 8.25 s, with 10.8% collateral. Looking for further vectors in the shapes made that 0.67 s and 0.2%. |
| A record of many packets is many samples. | One flow of the service looked like a leak, and collateral reached 19%. Four packets of a flow now count as one, and a flow of over 1.2 s as one in all. |
| A flood's source narrows a match for free. | Such matches broke at the flood's next source. A source is now matched only if that spares traffic which was seen. |
| A rise over a short span is a leak. | The service's own noise widened its rule. |
| A rule for SYNs can assume that the usual SYNs are few. | It dropped 65% of a service's new connections. |
| A match that no samples explain can go. | A restarted replica took away matches that were stopping a hidden flood. |
| A flow's bytes are its IP packets'. | Open vSwitch counts the Ethernet header too, so 33 of 39 rules in one run hit nothing, and the export could not show it. A length is now only an upper end until its stream has reported one that no frame can have. Doubting every counter would have turned each exact length into a range of 27. |
| Four samples under a match are four of the flood's. | The service's samples made up the number for a flood of one long flow, or lent it their length. A rise that is mostly in under four flows now gets whole classes. |
| The samples show how large a flood is. | An edge hid a flood at 150 times its limit within part of a span, and narrower matches let it through for 0.2 s. A hidden flood at over 8 times now keeps its matches. The price is that 2 of 10 such floods on random ports keep all of UDP. |

## Results

These ran in simulated time, through the real forwarders and detector. Collateral is the mean share of the service's packets that were dropped.

| pairs | seeds | collateral | flood dropped | time to block, median and 99th percentile |
| --- | --- | --- | --- | --- |
| the corpus, at a worth of 100 | 30 | 11.4% | 99.0% | 0.29 and 1.06 s |
| the same, with drops hidden by the edge | 20 | 11.5% | 99.1% | not recorded |
| the same, at a worth of 20 | 20 | 11.4% | 97.7% | 0.93 and 2.89 s |
| 14 further pairs | 8 | 0.8% | 99.7% | not recorded |

On real processes, with three formats and three collectors, the corpus met every goal at each of four seeds. Collateral was 11.1% to 11.8%, the filters dropped 99.1% to 99.7% of the floods, and the median block took 0.29 to 0.37 s. The table is from before the last three mends above.

Each of the table's first two rows has one seed in which a pair misses a goal. At a worth of 20, two blocks of 260 took over 3 s. Among the further pairs, a nearly idle host loses 10% of its few packets, and misses its goal at one seed. Both sets of pairs were in use during the design.

The 32 pairs of [Judging a filter by its matches](judging-matches.md) were written apart from it, though their failures then led to fixes. Over ten seeds their collateral was 1.4 points above their oracles', and 30 had no miss. The rest are in [Sparing the usual traffic](sparing-the-usual.md).

## Cost

A corpus rule has 2.4 matches on average, which is as many FlowSpec routes, and 4.3 TCAM entries. It changes 1.6 times.

On a busy machine, the example `choice_costs` takes a median of 0.24 ms for a flood of one length, 0.29 ms for random UDP and 0.69 ms for three vectors. A flood that imitates the service tries every price, and takes 2.8 ms. In a storm of 50,000 floods, fitting took about a fifth of a replica's main thread.

`floodwall bench --preset carrier --scale 0.5 --seconds 30` ran three times on each side of the commit that turned matches on, on a quiet machine of 32 cores. Both sides read a `Shape` from each record, so that cost is not in the difference. The mends that followed are not in it either. These are the medians, with the ranges of the first two:

| figure | whole classes | matches |
| --- | --- | --- |
| cores | 8.1 (8.0 to 8.2) | 9.6 (9.1 to 9.8) |
| memory (PSS), MiB | 4,971 (4,788 to 5,029) | 5,792 (5,781 to 5,853) |
| routes for 503 rules | 906 | 1,063 |
| time to block, median and 99th percentile | 514 and 639 ms | 517 and 635 ms |
| collateral, apart from mimics | 43.7% | 0.5% |
| flood dropped | 100% | 99.3% |

So matches cost 18% more processor time and 17% more memory. One of their three runs failed, because a new filter let one flood through for 260 ms. Its cause was not traced. No run had a machine fail.

Three runs of `--preset carrier --seconds 40 --kill leader,aggregator,collector` were later given 130 s each on the same kind of machine. None had ended by then, so they gave no figure.

Two more, of e52371a6, were given 300 s. Their host was short of processors, and the machine waited 544 and 675 CPU-seconds for it. The first did not end. In the second, the simulated routers fell up to 3.7 s behind
and skipped 34 M records. Time to block was 2,825 ms at the median and 14,336 ms at the 99th percentile, 383 floods were missed and 427 late, and collateral was 23.7%. No block was false or too wide, and no count out of bound.
So the goal of 800 ms with a machine failing is not met. The first three runs waited only 3 to 46 CPU-seconds, so the host may not be the whole cause. That was not traced.

b8b039b0 and 4dce9f55 then took turns on one machine, each with its own benchmark. So the second has varied traffic and is judged by matches, and the difference holds every change between them, not only matches.
Each cell is one run of each. The last column ran under `perf`. No flood was missed or late in any run, and no block was false.

| figure | half, with three kills | whole, no fault | the same |
| --- | --- | --- | --- |
| time to block, median (ms) | 515 → 518 | 562 → 621 | 590 → 741 |
| 99th percentile | 845 → 650 | 896 → 1,584 | 897 → 1,535 |
| the routers' worst delay (ms) | 9 → 14 | 112 → 768 | 442 → 1,282 |
| windows complete in time | 21 → 21 of 31 | 21 → 11 of 21 | 19 → 7 of 21 |
| cores: collectors | 4.29 → 4.95 | 8.96 → 10.76 | 9.04 → 10.95 |
| replicas | 2.25 → 2.39 | 5.26 → 4.99 | 5.12 → 4.78 |
| controllers | 0.93 → 0.95 | 1.49 → 1.51 | 1.54 → 1.48 |
| enforcers | 1.11 → 1.49 | 2.17 → 2.99 | 2.19 → 3.10 |
| memory (PSS), MiB | 5,310 → 6,424 | 10,281 → 12,643 | 10,294 → 12,665 |
| routes, and collateral apart from mimics | 1,546, 0.7% | 2,136, 2.9% | 2,134, 3.5% |

The whole carrier has become slower. It takes 13% more processor time, all in collectors and enforcers, and with the routers that is 27.5 of 32 cores on average. Since half the load blocks as quickly as before,
the likely cause is the full machine. The runs that did not end were probably still being judged: here the nodes had stopped by 75 s while the benchmark went on alone, and `Truth::tally` and a hash map led the profile.
[The whole carrier](whole-carrier.md) traces these, and has the cost on separate machines.
