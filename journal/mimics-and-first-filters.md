# Mimics, first filters, and floods of real packets

## A mimic that stays under the limit

A rule must spare the service if matches that do so leave no more than the protected load. `bounds::table` lifts a service to some load by a flood that imitates it, beside a vector at twice the limit. These are the runs, of 40, in which the service was being dropped six seconds later.

| worth | service | lifted to | today | if costly matches need proof |
| --- | --- | --- | --- | --- |
| 100 | 0.4 | 0.75 | 13 | 6 |
| 100 | 0.4 | 0.85 | 28 | 8 |
| 100 | 0.7 | 0.75 | 1 | 0 |
| 100 | 0.7 | 0.85 | 21 | 1 |
| 150 | 0.4 | 0.9 | 38 | 17 |
| 150 | 0.7 | 0.9 | 31 | 7 |
| 400 | 0.7 | 0.95 | 38 | not run |

Most of those matches come at the looks after a choice, which widen a rule if what passes has risen and may be over the limit. The rest come with the first filter, whose quarter of a second cannot tell 0.85 from 1.

`experiments/costly-matches-need-proof.patch` lets such a look take the service's packets only on a plainer proof, or at its last chance. It lost because real leaks lasted longer. A mimic at 1.2 times a limit worth 400 passed for 5.5 s in one of the first 33 runs, and `a_flood_with_more_shapes_than_a_rule_has_matches_never_gets_through_for_a_second` failed. Valuing a leak at a fifth as much gained little more, and was not kept either.

So stopping the flood still comes first, and the bound is not met. By calculation, three seconds of exact sums part the protected load from 1.05 times the limit by only about 3.5 standard deviations, so no design can meet both promises every time.

## First filters that leave the limit

`bounds::rate_of_first_filters` plays five floods in their services' own classes, at 2 and 6 times a limit worth 100.

In the first 900 runs, 82 first filters left the limit, and 75 of those were of one pair. Its SYNs had 40 to 56 bytes, beside a service's of 60. A range could end only at 47 or 63, so the search took single lengths, which fitted its samples and little else. A range may now also end next to the lengths of the service's SYNs, if the flood's SYNs have many. That left 11 of the same 900.

On new seeds it is 10 of 2,000 beside a service at 0.4 times the limit, each widened within 0.5 s. Beside one at 0.7 times it is 236 of 2,000, far over the promised one in a hundred. Those runs also have floods at six times the limit, of which a leak of a twentieth is enough.
All but three were widened within 1.5 s. Those three had not been three seconds after their onset, and were not traced.

## A subnet blocked beside its flooded hosts

This had been seen only on a starved machine. Pausing each part in turn for 1.7 s, 0.3 s into the floods, reproduced it on 0.7.0 and today.

- A paused router sends a carpet of 0.3 s and then other floods, so its subnet is rightly blocked.
- Paused replicas block only the hosts.
- A paused collector gets the subnet blocked after about 1.55 s, as in the one failure whose log was kept. The wait for a silent collector should have lasted 2.3 s, and why it ends early has not been found (`detect/paused_collector_blocks_a_subnet`).

## Real packets

`matches/random_floods_are_stopped` now times each flood from the arrival of its first record, and with `IN_TIME=1` watches it for ten more seconds. Each run has forty floods through nftables, with the counters out of play. The machine had other work throughout.

| exporter | floods | over the limit after 3 s | the last second over it began at |
| --- | --- | --- | --- |
| softflowd, unsampled | 160 | 0 | 1.42 s |
| softflowd, 1 in 3 | 160 | 0 | 2.23 s |
| pmacct's IPFIX, unsampled | 160 | **1** | 4.58 s |
| pmacct's sFlow, 1 in 2 | 160 | 0 | 0.60 s |
| Open vSwitch's sFlow, 1 in 2 | 160 | 0 | 0.51 s |

Two seeds ran behind all five exporters, and two later builds had a new seed behind each, so 480 floods were different. In one run of 0.7.0 behind Open vSwitch, a flood was over its limit after 6.4 s.

The late one is the second flood on 198.18.8.7 of `SEED=6403`. Two more runs gave 1.8 and 7.7 s, and one of 0.7.0 gave 3.6 s. In the slow runs its rule left 123 to 174 packets a second under a limit of 150. So little excess takes long to tell from chance, and [longer than it did](lasting-traffic.md#what-it-costs).
The flood that [once took ten seconds](surely-stopped.md#real-packets) was behind the same exporter, and may have been of this kind. Nothing has been tried against it.
