# The final seeds of 0.6.0

The last batch of [the simulator](simulator.md) had 10,000 new seeds on 53d73813: 1,250 from offset 500,000 in each of eight ranges. **Of those, 23 failed.**
The last three were not played again, and are not in the table. In 3000501169 and 5000501131 new matches let a stopped flood through, and in 5000501181 a lasting flood was stopped 1.3 s late.
Each of the others was played again on f103ef75, which has two later fixes. It fails there in the same way, unless this page says otherwise. No check was changed. Each kind has a row in the README's [known issues](../README.md#known-issues).
A cause is *traced* if the seed's log shows it, and *inferred* if it comes from reading the code.

```sh
cargo run --profile simulation -p floodwall-simulator -- SEED --log info
```

| what fails | kind | seeds | cause |
| --- | --- | --- | --- |
| [A mixed flood is never stopped](#a-mixed-flood-is-never-stopped) | flood passes | 5000500740 | steps traced, reason not found |
| [New matches let a stopped flood through](#new-matches-let-a-stopped-flood-through) | flood passes | 500870, 1000500689, 2000500722, 5000500284, 5000500904 | steps traced, reason inferred |
| [A curve shows no drops before a lost report](#a-curve-shows-no-drops-before-a-lost-report) | wrong answer | 4010500307 | inferred |
| [A second adds drops from the one before](#a-second-adds-drops-from-the-one-before) | wrong answer | 4010500278, 4010500689 | inferred |
| [A mimic gets past its first matches](#a-mimic-gets-past-its-first-matches) | late block | 5000500029 | steps traced, reason inferred |
| [A second vector is stopped late](#a-second-vector-is-stopped-late) | late block | 5000500487, 5000500562 | steps traced, reason inferred |
| [A host's rule ends late behind posted counters](#a-hosts-rule-ends-late-behind-posted-counters) | late end | 4010500331, 4010500572 | not found for the first, inferred for the second |
| [A subnet's rule outlasts a cut](#a-subnets-rule-outlasts-a-cut) | late end | 4010500081, 4010500419, 4010500457, 4010501137 | confirmed by a fix, which leaves dual export out |
| [A controller on an old disk refuses a saved minute](#a-controller-on-an-old-disk-refuses-a-saved-minute) | late answer | 500085 | traced |
| [A window waits for a collector that died twice](#a-window-waits-for-a-collector-that-died-twice) | late answer | 2000500128 | inferred |

[`known_issues.rs`](../crates/testing/simulator/tests/known_issues.rs) runs one seed of each kind that is still open, and expects it to fail.

## A mimic gets past its first matches

In seed 5000500029, a flood at four times a limit of worth 20 imitates its victim's web service. No fault is under way.

**Traced.** The flood's first record arrives at 50.168, and the edges have its rule at 50.488. That matches only short TCP packets. A second range of lengths is added at 51.288, and the third choice stops the flood at 52.738.
That is 2.25 s after its proof, where 1 s is promised. The promise of 3 s holds.

**Inferred.** At this worth the first choice has about 30 samples, so some lengths seem by chance to tell the flood from the service. The fingerprint's follower accepts matches that are only likely to stop a flood until it has got through for 1.2 s (`SURE_MS`), and each leak must be shown by new samples.

## A subnet's rule outlasts a cut

In seed 4010500081, a flood on a /24 ends at 24.067, and its rule is due to end by second 89. It ends at 134.4, which is 64 s after a collector returns from a cut of 25 s.
That collector's routers carried none of the subnet's flood. A host inside the subnet has its own rule, and gets 140,000 packets a second through all routers from 24.633 to 95. The limits are 100,000 for a host and 400,000 for a subnet.

**Fixed for a single export.** A replica [refused a returning collector's first totals](copies-under-faults.md), in case they were copies, which left those seconds in doubt. Since 0ac31640 it takes them if the collector has no copies.
The seed passes on f103ef75, and is among those that once failed. Seeds 4010500419, 4010500457 and 4010501137 have the same scene, and pass there too. With dual export the totals are still refused, and the window cannot stand in for them while the subnet's whole traffic is over a host's limit. `history/handover_restarts_subnets_count` shows that.

The first guess was that the cut's own seconds stayed in doubt, because a window does not say which of a subnet's hosts was the busiest.

## A controller on an old disk refuses a saved minute

In seed 500085, one of five controllers is down. Another restarts at 70.117, on a copy of its disk from before shards were added. At 74.892 it answers a question about a saved minute with "this controller has yet to learn of shard 1".

**Traced.** It cannot hear from every other controller, and nothing proves its disk current, so it must [rejoin](rejoining.md) on a leader's word. With more than three controllers it waits 6 s before it asks, so that no forgotten vote can still count.
It rejoins at 76.224, and has the plan at 76.390. The wait is deliberate, but reads share it, and the check does not allow so long. Nothing is lost, and no wrong count is given.

## A window waits for a collector that died twice

In seed 2000500128, a collector restarts on a slow disk, has its plans at 82.225, and loses power again at 85.249. Window 81 is still open at 86.729, which is 4.7 s after its end, where 4 s is promised.

**Inferred.** The collector was still measuring its routers' clocks, and had not closed the window. A replica keeps a window open past its grace for a collector that waits for its exporters (`Lack::holds_open`), and takes it for dead only after 2 s of silence.

## A curve shows no drops before a lost report

In seed 4010500307, counters are posted 240 ms into each second. A pulse begins at 41.274 at one edge, whose enforcer dies at 42.886. The curve says that exactly nothing was dropped in second 41, where about 120,000 packets were. The rule stays in force.

**Inferred.** Those drops were in the post of 42.240, and the enforcer died before it reported second 42. `Curve::dropped_in` looks at the next second only if that has early drops. It takes a second that was never reported for one that has none, and so keeps an upper end of zero.

## A second adds drops from the one before

In seed 4010500278, a host gets 40,000 TCP packets a second until 26.0, through an edge whose counters are posted 659 ms into each second. From then on it gets as many SYNs, through an edge that only exports.
Its record says that exactly 52,000 packets were sent in second 26, although no span of a second had over 40,000.

**Inferred.** The post of 26.659 holds the last third of second 25. `Second::least` adds those drops to the other class's export of second 26, as if both were of the same span. Seed 4010500689 has the same scene with no fault, and says 54,000.

## A mixed flood is never stopped

In seed 5000500740, a flood at six times a limit of worth 100 has three vectors, of which one imitates its victim's QUIC service. It lasts from 32.325 to 47.141.

**Traced.** The rule is at the edges by 32.635. Three later changes each add only single lengths, such as 79, 80 and 87, until the filter has all eight matches at 40.785. No choice leaves less than the limit, and the rule never falls back on all of UDP.

**Not found.** The additions look like the follower's cheap answers to a leak that it does not take for urgent. Why it does not is unknown, and how much passes was not measured.

## New matches let a stopped flood through

**Traced.** In each seed, matches that stop a flood give way to narrower ones that do not.

| seed | the change | what follows |
| --- | --- | --- |
| 500870 | A match on SYNs becomes two ranges of source ports, which leave gaps. | It widens after 0.4 s. |
| 1000500689, 2000500722 | The same happens in a flood of five protocols, whose UDP is not matched. | It widens after 0.5 s. |
| 5000500904 | The match on a mimic goes, 1.5 s after the first choice. The routers do not export their drops. | The flood ends 0.4 s later. |
| 5000500284 | After a partition, one edge has matches for the flood's first vector and another for its second. The second edge gets the first's 31 ms after a new leader takes over. | It widens after 0.2 s. |

**Inferred.** In the first four seeds the matches are chosen afresh, on samples that understate what the new ones leave. In the last, the new leader sends the older matches that it knows before it learns of the wider ones.

## A second vector is stopped late

**Traced.** In seeds 5000500487 and 5000500562, a blocked flood changes to a vector of many lengths, at worths of 20 and 100. The rule widens at once, but to only some of those lengths. The floods are stopped 1.07 s and 0.37 s after they were due.
The second seed passes on f103ef75. Its first widening is as narrow there, and only the next comes sooner, so that is no sign of a fix.

**Inferred.** The reason is the same as for [the mimic](#a-mimic-gets-past-its-first-matches).

## A host's rule ends late behind posted counters

In seed 4010500331, a host with a limit of 25,000 SYNs gets 40,000 other TCP packets a second until second 95, which its rule drops. One collector is cut off and the other is down, and both are back by 63.760.
The rule is due to end by second 135, and ends at 158.4, a hold after that traffic stops. So its posted drops seem to be taken for possible SYNs, although they are exported. The cause was not found.

In seed 4010500572, a host's rule is due to end by second 89, and ends with its subnet's at 135.2. The subnet's rule drops 150,000 packets a second to the host's neighbours, at an edge whose collector is cut off for 25 s.

**Inferred.** In the cut, no export shows where those posted drops were going, so they hold the host's rule. [The manual](../docs/rule-ends.md#counters-that-cover-too-much) allows that where the export does not show them, so this may be a fault of the check.
