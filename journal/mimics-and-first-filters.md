# Mimics, first filters, and floods of real packets

## A mimic that stays under the limit

A rule must spare the service if matches that do so leave no more than the protected load. `bounds::table_of_mimics` lifts a service from 0.4 or 0.7 times its limit to that load by a flood that imitates it, beside a vector at twice the limit. At worths of 100, 150 and 400, 97 of 120 runs dropped over a twentieth of the service. Now 1 of 3,000 do. On other seeds it was 4 of 3,000, which lost 7 to 22% of the service.

Every choice took its samples at their word. A first filter has about 22 samples of what it leaves, so 0.85 times the limit often looks like 1.

`experiments/costly-matches-need-proof.patch` was the first attempt, and left up to 17 of 40. It guarded only the looks after a choice, and not the first filter or the cheap additions. It took the last two looks at their word, and tested against 0.9 times the limit at every worth. It also skipped a look whose answer was dear, and so lost the free matches in that answer.

The guard is now in the search, through which every answer goes (`fingerprint/src/burden.rs`). Matches that hit over 15% of the usual traffic count only if what the cheaper ones leave is plainly over the protected load. That takes a log-likelihood ratio of 6 for a first filter and at the deadline, and 11 for the many spans between. The worth comes from the exact sums, since specimens stop at 128 a second.

| step | what it did |
| --- | --- |
| The burden, on each addition of 15% | It left 6 of 600 runs. But the search nibbled at a true mimic in small pieces, and at twice the limit 4 of 40 were late. |
| The 15% counts for the whole rule, and a rule that is past it has no burden | None of 60 at twice the limit was late. |
| A cheap match must stand out from the traffic beside it | Without its higher ratio 5 of 900 runs were hit, without its wider error 3, and with both 1. |
| An answer that takes more of the service than another must show a rise there | With a steeper ratio for harm, 21 of 4,800 became 4 of 3,000. A range such as 192 to 1279 had stood in for the length 1200. |
| A higher ratio for each further range in a match, and raw counts in the risk of a leak | Neither gained anything by itself, and both were dropped. |

**The price is time for a mimic that is barely over the limit.** Its first second can equal that of a protected one, as `a_mimic_that_is_barely_over_the_limit_is_spared_until_it_differs_from_a_protected_one` shows. These are the runs of 200 that were over the limit after 3 s, before the fourth step above.

| worth | at 1.2 times | at 1.5 | at 2 | median at 1.2 and 1.5 (s) |
| --- | --- | --- | --- | --- |
| 20 | 38 | 2 | 1 | 1.6, 0.9 |
| 100 | 8 | 0 | 1, at 3.14 s | 2.0, 0.8 |
| 150 | 20 | 0 | 0 | 2.2, 0.7 |
| 400 | 11 | 0 | 0 | 1.9, 0.8 |

From a worth of 100 the medians were about 0.22 s before, and none of 20 runs was late. At a worth of 20, 5 of 20 were late at 1.2 times. Of 240 drawn pairs at a worth of 100, 4 now leak for a second after their first filter, where none did, and their collateral fell from 19.4% to 16.0%.

A mimic that lasts gets [a trial](the-rest-of-a-changed-flood.md#the-design-in-use). At 1.05 times the limit and worths of 100, 150 and 400, all of 30 runs were stopped within 15 s, and most within 8. `bounds::table_of_mimics_near_the_limit` would give finer figures, and the trial's own rate of error. It has yet to be run.

The burden does not apply while a collector is away. With it, a flood in the simulator leaked for all of its five seconds, since two thirds of the samples could never meet it.

An independent check found a way around the burden. Beside a vector of another class, such as a reflection, the service's class joins the rule for its rise alone, and the search took that for a proof. At the protected load 21 of 300 runs lost over a twentieth of a name server, and one lost 88%. Now only a proof counts as one, and the match that completes a class may not be dear. None of 420 runs is hit.

## A quiet service seems spared by luck

At half the carrier, one flood of 2,109 at twice its limit was stopped after 6.3 s. It began 0.3 s before the leader died, so a lost crossing was the first guess. That was wrong. The seed shows that all of it imitated a game server at a fortieth of its limit, at a worth of 527. Of 1,000 such floods in the simulator, 4 took over 3 s with no fault at all, and up to 6.5 s.

Such a service has a dozen usual samples. A search fitted ranges between them, such as `src-port 16384-32767` and `53248-65535`, which seemed to cost nothing and hit 45% of flood and service alike. They left 1.1 times the limit. The burden then protected a service that was half dropped already, and took seconds to tell 1.1 from 0.95. 0.7.0 had no burden.

Matches now count as sparing only if the usual samples show that they hit less of the service than of the flood (`fingerprint/src/parting.rs`). That takes a log-likelihood ratio of 4, and 1.5 more for each end of a range. Matches that hit at most 15% of the flood are cheap in any case. Where it is not shown, no burden protects them. And if they seem to leave over half of the limit, they must be sure to leave less than all of it.

The same luck works the other way. Beside a mimic at the protected load, the looks keep adding such ranges, and a quiet service loses traffic for nothing. [Refusing those additions](../experiments/additions-must-show-sparing.patch) was tried too.

`bounds::table_of_quiet_services` has these figures. Its mimics are at twice a limit worth 500, on services at a fiftieth of it. Its protected mimics are at a worth of 100.

| | of 2,000 mimics, over 1, 2 and 3 s | the longest (s) | services hit of 300, at 2, 5, 10 and 20 samples a second |
| --- | --- | --- | --- |
| before | 180, 64, 27 | over 8 | 207, 119, 14, 0 |
| no burden, and additions refused | 45, 5, 1 | 3.2 | 142, 23, 2, 0 |
| the same, and sure near the limit | 9, 2, 0 | 2.4 | 142, 23, 2, 0 |
| in use: no burden, and sure near the limit | 5, 2, 0 | 2.4 | 207, 119, 14, 0 |

In shorter runs, lifting the burden alone took mimics of over 1 s from 41 to 4 of 900. A price for each match beside its ranges gained nothing, and was dropped. In the simulator, with the leader killed among them, none of those 1,000 floods now takes over a second, where 25 did with no fault.

An independent check found what refusing additions costs. It played floods of random lengths, a botnet and a mimic together, at twice the limit, on services at up to 0.12 of it. Of 1,200, those over 3 s rose from 4 to 10, while the collateral fell from 15.9% to 12.5%. With the rule in use they are 2, at 16.1%. No block may get slower, so the refusal is only a patch.

**What remains.** Those 2 of 1,200 passed for about 6 s, and have not been traced. A service with five samples a second loses over a twentieth of its packets to a protected mimic in two runs of five, as it did before. The ten-minute profile has more samples than the last seconds, but is read only when those are not calm.

The corpus of thirteen pairs was played at real processes, before the change and with the patch. Its means met their goals in each of the ten runs that were read. Two single pairs miss a goal in some runs of both. On one seed, the first filter for five vectors often lacks their TCP, which is added after 1.05 to 1.26 s where the goal is 1.2. That was slow in 2 of 6 runs of each version. And the SYN flood in IPv6 sometimes gets a filter that drops more than the corpus's judge reads in its `signatures`, probably because `syn` now means all TCP without ACK.

## Cheap matches

Under 15%, a service's packets used to be traded for a part of the flood that had plainly risen, though harmless matches would leave under the protected load.

Sparing always would contradict the goal that each of the corpus's floods loses 85% of its packets. The quiet QUIC server has lengths up to 700 and from 1,228 to 1,380, and its flood has 600 to 1,450. Harmless matches leave 0.65 times the limit, which is protected, and drop only 70% of the flood. The goal wins there. Otherwise every answer that hits the service gives way to a harmless one that stops the flood and leaves at most 15% of it (`search/sparing.rs`).

These are the runs of 60 in which a QUIC server loses over a twentieth of its packets to a flood of random lengths, at a worth of 100.

| service and flood, in limits | harmless matches leave | without the rule | with it alone |
| --- | --- | --- | --- |
| 0.05 and 2 | 0.29 | 45 | 12 |
| 0.2 and 2 | 0.44 | 38 | 0 |
| 0.1 and 4 | 0.58 | 46 | 9 |
| 0.3 and 4, of other lengths | 0.57 | 39 | 1 |
| 0.4 and 2 | 0.64 | 21 | 5 |
| 0.6 and 2 | 0.84 | 33 | 31 |

Forbidding the trade among the answers that the search had found anyway gained next to nothing. It had no harmless one among them: a match was scored with a range of source ports that missed the service's few samples by luck, and was installed without that range. The harmless search pays for that. Making every search pay put a likeness of the corpus's QUIC flood under its goal in 20 of 60 runs, against 6 before and 8 now. Allowing two errors on the 15% in place of one made that 13.

A first filter in doubt trades, since under 1% may leave the limit, and is narrowed after 1.5 s. That used to be refused whenever the last tenth of a second might be over the limit and was above the usual traffic, as any leak is. It is now compared with the whole span, which took the third row from 23 to 9.

### Doubt is put right later

In the last row a choice has about a hundred samples of what would pass, and those cannot tell 0.84 from 1. So the limit goes first, and the harmless matches get an *audition* (`fingerprint/src/audition.rs`). What the rule drops is asked for every 1.7 s, and the matches are tried on those new samples. They take over once what they leave is three standard errors under the limit.

The quiet servers had another cause. A range of source ports missed their few long packets by luck, and made a match seem harmless. Such a range now needs a ratio of 9, and not 4. The test itself had also left the service out of the first three seconds that the collectors knew, which understated it by a fifth. Those two were not measured apart.

`bounds::table_of_trades` has these runs of 60. None let the limit through again.

| service and flood, in limits | harmless matches leave | hit after 3 s | after 30 s |
| --- | --- | --- | --- |
| 0.05 and 2 | 0.29 | 5 | 2 |
| 0.2 and 2 | 0.44 | 0 | 0 |
| 0.1 and 4 | 0.58 | 3 | 3 |
| 0.3 and 4, of other lengths | 0.57 | 1 | 0 |
| 0.4 and 2 | 0.64 | 0 | 0 |
| 0.6 and 2 | 0.84 | 44 | 2 |
| 0.65 and 2, at a worth of 150 | 0.89 | 51 | 0 |
| 0.6 and 4 | 1.08 | 60 | 60, rightly |

Giving an audition up at two standard errors over the protected load, and not three, left 5 of 60 in each of the two rows near it.

The corpus lost no goal at five seeds, but for the known reading of `syn` at one. Its quiet QUIC flood lost 95 to 100% of its packets.

A script on real packets then showed one more trade. A fifth of a web server's packets had any length, and the [margin](#first-filters-that-leave-the-limit) took the gap around each of its stray samples, which was up to 9% of it. A wide gap in lengths now counts only with eight usual samples on each side. That took 3 of 40 runs to none. Asking the same of narrow gaps raised the first filters that leave the limit from 16 to 26 of 2,000.

**What remains.** In the first and third rows the harmless matches leave 14.7% of the flood where 15% is allowed, and the server has only some dozens of samples. Behind hidden drops there are no later samples, so a match that was chosen in doubt stays.

## First filters that leave the limit

`bounds::table_of_first_filters` plays five floods in their services' own classes, at 2 and 6 times a limit worth 100. Beside a service at 0.4 times the limit, 10 of 2,000 first filters left the limit, and at 0.7 times 236 did.

An earlier step had let a range end next to the lengths of the service's SYNs, which took 82 of 900 to 11. The rest had four causes.

| cause | change | runs that leak without it and with it |
| --- | --- | --- |
| A range ends where its few samples do, or a small vector has under four. | Where room is short, a match takes the whole gap in the usual traffic that it lies in, and a stray sample gets its gap (`search/margin.rs`). | 53 and 8 of 1,350, with the next |
| A flood's lengths run on into the service's. | A range goes on to the next round number if the samples there fit the flood's density better than the service alone. | 30 and 8 of 1,350 |
| Twenty samples of a vector look like a pulse by chance. | They count for 0.6 as evidence of one. Starting their span at the flood's own onset left 9, and took real pulses unless it was kept to 200 ms. | 15 and 4 of 400, measured at 0.7 |
| A vector in another protocol has under six samples. | None can help. | 112 of 2,000 |

Three packets of a new kind are a client as often as a vector, and a rule may match only the protocols that carry its flood. `a_few_new_packets_in_another_protocol_are_a_client_until_they_go_on` holds that pair. Those 112 leave their target at the limit itself, and were widened within 0.66 s.

Apart from them, 1 of 2,000 first filters now leaves the limit at 0.4 times, and 16 at 0.7. All but one were widened within 1.2 s. In that one the service's own TCP had seemed pulsed, so the vector in it was not taken. Its target stayed at the limit itself, which no samples prove.

Margins cost a little: a name server under a flood at 100 times its limit loses 1.4% of its packets, where it lost none.

## A subnet blocked beside its flooded hosts

This had been seen only on a starved machine. Pausing each part in turn for 1.7 s, 0.3 s into the floods, reproduced it on 0.7.0 and today.

- A paused router sends a carpet of 0.3 s and then other floods, so its subnet is rightly blocked.
- Paused replicas block only the hosts.
- A paused collector gets the subnet blocked after about 1.55 s, as in the one failure whose log was kept. That [has been mended](bugs/host-floods-blocked-their-subnet.md#a-paused-collector).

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
The flood that [once took ten seconds](surely-stopped.md#real-packets) was behind the same exporter, and may have been of this kind. It was [the rest of a flood that had changed](the-rest-of-a-changed-flood.md).
