# The final seeds of 0.6.0

The last batch of [the simulator](simulator.md) was set to 10,000 new seeds on 53d73813: 1,250 from offset 500,000 in each of eight ranges.
Each failed seed was played again on f103ef75, which has two later fixes. It fails there in the same way, unless this page says otherwise. No check was changed. Each kind has a row in the README's [known issues](../README.md#known-issues).
A cause is *traced* if the seed's log shows it, and *inferred* if it comes from reading the code.

```sh
cargo run --profile simulation -p floodwall-simulator -- SEED --log info
```

| what fails | kind | seeds | cause |
| --- | --- | --- | --- |
| [A curve shows no drops before a lost report](#a-curve-shows-no-drops-before-a-lost-report) | wrong answer | 4010500307 | inferred |
| [A second adds drops from the one before](#a-second-adds-drops-from-the-one-before) | wrong answer | 4010500278 | inferred |
| [A mimic gets past its first matches](#a-mimic-gets-past-its-first-matches) | late block | 5000500029 | steps traced, reason inferred |
| [A subnet's rule outlasts a cut](#a-subnets-rule-outlasts-a-cut) | late end | 4010500081 | confirmed by a fix, which leaves dual export out |
| [A controller on an old disk refuses a saved minute](#a-controller-on-an-old-disk-refuses-a-saved-minute) | late answer | 500085 | traced |
| [A window waits for a collector that died twice](#a-window-waits-for-a-collector-that-died-twice) | late answer | 2000500128 | inferred |

[`known_issues.rs`](../crates/testing/simulator/tests/known_issues.rs) runs seeds 4010500307, 4010500278, 5000500029, 500085 and 2000500128, and expects them to fail.

## A mimic gets past its first matches

In seed 5000500029, a flood at four times a limit of worth 20 imitates its victim's web service. No fault is under way.

**Traced.** The flood's first record arrives at 50.168, and the edges have its rule at 50.488. That matches only short TCP packets. A second range of lengths is added at 51.288, and the third choice stops the flood at 52.738.
That is 2.25 s after its proof, where 1 s is promised. The promise of 3 s holds.

**Inferred.** At this worth the first choice has about 30 samples, so some lengths seem by chance to tell the flood from the service. The fingerprint's follower accepts matches that are only likely to stop a flood until it has got through for 1.2 s (`SURE_MS`), and each leak must be shown by new samples.

## A subnet's rule outlasts a cut

In seed 4010500081, a flood on a /24 ends at 24.067, and its rule is due to end by second 89. It ends at 134.4, which is 64 s after a collector returns from a cut of 25 s.
That collector's routers carried none of the subnet's flood. A host inside the subnet has its own rule, and gets 140,000 packets a second through all routers from 24.633 to 95. The limits are 100,000 for a host and 400,000 for a subnet.

**Fixed for a single export.** A replica [refused a returning collector's first totals](copies-under-faults.md), in case they were copies, which left those seconds in doubt. Since 0ac31640 it takes them if the collector has no copies.
The seed passes on f103ef75, and is among those that once failed. With dual export the totals are still refused, and no test shows that case.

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

**Inferred.** The post of 26.659 holds the last third of second 25. `Second::least` adds those drops to the other class's export of second 26, as if both were of the same span.
