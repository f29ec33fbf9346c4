# The final seeds of 0.6.0

The last batch of [the simulator](simulator.md) was set to 10,000 new seeds on 53d73813: 1,250 from offset 500,000 in each of eight ranges.
The product's code was frozen by then, so no failure below is fixed, and no check was changed. Each kind has a row in the README's [known issues](../README.md#known-issues).
A cause is *traced* if the seed's log shows it, and *inferred* if it comes from reading the code. None has been confirmed by a fix.

```sh
cargo run --profile simulation -p floodwall-simulator -- SEED --log info
```

| what fails | kind | seeds | cause |
| --- | --- | --- | --- |
| [A mimic gets past its first matches](#a-mimic-gets-past-its-first-matches) | late block | 5000500029 | steps traced, reason inferred |
| [A subnet's rule outlasts a cut](#a-subnets-rule-outlasts-a-cut) | late end | 4010500081 | inferred, in part |
| [A controller on an old disk refuses a saved minute](#a-controller-on-an-old-disk-refuses-a-saved-minute) | late answer | 500085 | traced |

[`known_issues.rs`](../crates/testing/simulator/tests/known_issues.rs) runs seeds 5000500029, 4010500081 and 500085, and expects them to fail.

## A mimic gets past its first matches

In seed 5000500029, a flood at four times a limit of worth 20 imitates its victim's web service. No fault is under way.

**Traced.** The flood's first record arrives at 50.168, and the edges have its rule at 50.488. That matches only short TCP packets. A second range of lengths is added at 51.288, and the third choice stops the flood at 52.738.
That is 2.25 s after its proof, where 1 s is promised. The promise of 3 s holds.

**Inferred.** At this worth the first choice has about 30 samples, so some lengths seem by chance to tell the flood from the service. The fingerprint's follower accepts matches that are only likely to stop a flood until it has got through for 1.2 s (`SURE_MS`), and each leak must be shown by new samples.

## A subnet's rule outlasts a cut

In seed 4010500081, a flood on a /24 ends at 24.067, and its rule is due to end by second 89. It ends at 134.4, which is 64 s after a collector returns from a cut of 25 s.
That collector's routers carried none of the subnet's flood. A host inside the subnet has its own rule, and gets 140,000 packets a second through all routers from 24.633 to 95. The limits are 100,000 for a host and 400,000 for a subnet.

**Inferred.** The seconds of a cut are read again from their windows, which do not say which host was the busiest. `Mending::is_under_limits` therefore holds the whole subnet to the limit of one host, and the host's traffic leaves those seconds in doubt.
That matters only if the collector counts as a carrier of the subnet's flood, and why it does was not found. Its routers began to carry the host's traffic within that flood's last second.

## A controller on an old disk refuses a saved minute

In seed 500085, one of five controllers is down. Another restarts at 70.117, on a copy of its disk from before shards were added. At 74.892 it answers a question about a saved minute with "this controller has yet to learn of shard 1".

**Traced.** It cannot hear from every other controller, and nothing proves its disk current, so it must [rejoin](rejoining.md) on a leader's word. With more than three controllers it waits 6 s before it asks, so that no forgotten vote can still count.
It rejoins at 76.224, and has the plan at 76.390. The wait is deliberate, but reads share it, and the check does not allow so long. Nothing is lost, and no wrong count is given.
