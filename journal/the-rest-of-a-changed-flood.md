# The rest of a flood that has changed

What passes a rule is now [compared with what it drops](#the-design-in-use). An earlier fix by totals worked, and [was undone](#why-it-was-undone) because it dropped services.

## The problem

In one of three runs at half the carrier, and one of three at the whole, a blocked flood changed and passed for all 8 s of its next vector. One of 800 floods of real packets did the same behind pmacct. The simulator reproduced it with the carrier's floods that change: 10 of 960 passed for 4.8 to 8 s.

They have one cause. A match for an earlier vector, such as `udp length 384-1151`, hits about half of a new one whose lengths are 60 to 1,500. So a flood at twice the limit leaves 1.0 to 1.1 times that. Behind pmacct, the old rule hit two of three new vectors of a flood at three times the limit.

From 3 s after a choice, what passes needs [a target's own test of chance](looks-after-a-choice.md), which takes eight seconds or more at that load. 0.7.0 had a weaker test for ten seconds after each choice, and the benchmark's floods change every eight. So it passed by luck, and dropped new services.

No test of the rate can mend this. At a worth of 100, three seconds at 1.02 times the limit have a log-likelihood ratio of 4.8 against a service at 0.85, where a proof needs 20.

## The design in use

The rate cannot tell in time, and timing alone drops services. But in the carrier's case the rest and the dropped traffic are one vector, cut in two by the end of a match. So when what passes rises to 0.65 times the limit, the replica asks for specimens of what the rule drops (`fingerprint/src/rest`). Both are sorted into kinds, in which each field has one common value or is spread. A kind that has risen is *kin* to a dropped one in two cases:

- The dropped kind is new, the two began within half a second, and they differ in one field at most.
- They are alike but for ranges, and together they are spread evenly across those, with no gap.

If kin are 40% of the rise, and with the dropped part plainly a flood, the rise is answered at once. That proves nothing of the limit, so a service that it imitates keeps its [protection](mimics-and-first-filters.md).

A rest with no kin gets a *trial*, if it began with the flood or with a new dropped kind. A target's own test must hold at every moment, so a span of over 3.3 s needs a ratio of 7 against the limit itself. At 1.05 times and a worth of 100 that is 57 s on average. A trial has one start, so a ratio of 8 against the protected load will do, on exact sums whose mean is over the limit. A flood's nth trial needs 2 ln n more, so that a flood which changes all day has a bounded chance of costing its service.

`changes::table` leaves 1.05 times the limit, sampled at random, in 300 runs for each cell.

| worth | with kin: medians (s) | over 3 s | with only a new vector: medians (s) | over 3 s |
| --- | --- | --- | --- | --- |
| 20 | 1.4 to 1.6 | 8 | 7.4 to 7.8 | 278 |
| 50 | 1.0 to 1.2 | 2 | 3.2 to 3.3 | 178 |
| 100 | 0.9 to 1.0 | 0 | 3.7 to 4.3 | 234 |
| 150 | 0.9 to 1.0 | 0 | 5.2 to 5.4 | 265 |
| 400 | 0.9 to 1.0 | 0 | 4.6 to 5.6 | 249 |

From a worth of 100, the longest with kin took 2.7 s. Nine in ten without kin were stopped within 10 s, and a few passed for all of the run's 20 s. Both tables were measured before the first two wrong guesses below were mended, and have not been repeated.

`changes::table_of_new_services` begins a service at the protected load just as its flood ends, halves, pulses, moves or scatters, or two seconds before the flood moves to its port. The last case cost 13 of 400 services, and the others none of 3,200.

The simulator's floods with a half-hit vector, which passed for 8 s, are stopped in time.

| wrong guess | what happened |
| --- | --- |
| A step could be placed anywhere in the last 5 s. | An older step was placed at the edge of that time. It met the flood's move to the service's port, and 13 of 400 services were hit. Steps are now sought over 6.5 s, and believed within 4.5. |
| Both kinds' steps were as exact. | Only one dropped specimen in eight is kept, so at a worth of 50 a new kind seemed late in 2 of 100 runs, and the rest passed for over 20 s. It may now be late by three such specimens. |
| The bucket that starts a review would fire often enough. | With a tighter test of evenness too, 2 of 100 even spreads were late at a worth of 100, and 20 at 20. A new rise is now looked at every 150 ms. |
| Another description could do no harm. | Within 3 s of a proof it replaced the usual traffic with a shorter past. |
| Every rise could have a trial. | It was not built. By calculation a new service at 0.95 times a limit worth 100 would then be dropped one time in five, beside a steady flood. |

**What cannot be decided.** A rest with no kin sends for three seconds what a service at the protected load can send, as `such_a_rest_and_a_new_service_are_both_spared_while_they_send_the_same` shows. The service must be spared, so doubt costs time. If the dropped traffic only halves, or is hidden, the rest has the deadline of a new flood of its own size. A service that begins within a second of the flood's move to its very port can be taken for kin.

## The design that was undone

The figures in this section and the next two are with [its patch](../experiments/changes-by-totals.patch).

A service begins when it likes, but the rest of a flood begins as the dropped traffic changes. So a rise to about the limit is answered if the totals of the dropped traffic have a plain step, in some class's packets or bytes, within half a second of it. It is answered as a first proof is, so a rest that imitates the service [is spared while it may be a protected load](mimics-and-first-filters.md).

`changes::table` plays four kinds of change that leave 1.05 times the limit, sampled at random.

| worth | median | longest | over 3 s, of 400 |
| --- | --- | --- | --- |
| 20 | 2.3 s | over 6 s | 117 |
| 50 | 1.7 s | over 6 s | 3 |
| 100 | 1.7 s | 2.6 s | 0 |
| 400 | 1.6 s | 2.6 s | 0 |

At a worth of 20 the step is from 40 samples a second to 21, which chance often hides. A lower threshold halved those misses, but hit 1 of 100 new services beside a steady flood.

Evenly paced, all four are stopped in time at a worth of 20. In the simulator none of the 960 floods passes for 3 s, and the longest leak is 2.1 s. Their mean collateral is 1.6%, as before.

Half the carrier was then played on an idle machine, with 600 changing floods in its scenario in place of 50, and as many fewer of one vector. The commit before the fix and the fix itself took three turns.

| | before | after |
| --- | --- | --- |
| leaks of over 3 s | 2, 2, 6 | 0, 0, 0 |
| the longest (s) | 6.1, 8.0, 8.3 | 2.7, 2.1, 0.9 |
| the cluster's cores | 14.8 (on a disturbed host), 13.2, 13.1 | 13.4, 13.7, 13.3 |

## What was tried

| option | result |
| --- | --- |
| [Ask for specimens of the dropped traffic, and compare their shapes.](../experiments/changes-by-specimens.patch) | It took 1.0 s where totals take 1.7, and also saw a change of port alone. But it missed 13 of 100 floods that kept their shape and halved, since collectors keep one dropped specimen in eight. It needs a description, which a busy replica does not ask for. |
| Look only at the rule's own classes. | pmacct's rest was TCP under a rule for UDP and ICMP. |
| Leave other classes to the search for cheap vectors. | That TCP was like the service's, so nothing was found. A class that has plainly risen now joins the rule, as in a first choice. |
| Place the rise where its evidence is greatest. | It was often a second too early, because older specimens are thinned. The greatest weighted difference took late floods from 7 to 0 of 800, with a like change for the step. |
| Take a flow cache's newest seconds at their word. | They showed 0.5 to 0.8 times the limit where 1.07 passed, and 8 of 16 runs behind pmacct stayed late. |

The first run of the fix in the simulator gained nothing, because its routers did not export their drops.

## Why it was undone

A service that begins near the limit just as its flood changes sends the same as the rest of that flood. The fix dropped it. At 0.85 times the limit it was hit in 85 of 100 runs then, and in 6 if a second lay between the two.

An independent check pointed out that a flood which pulses, wobbles or fades has such a step nearly all the time. [A guard](../experiments/changes-by-totals-over-the-swing.patch) counted only steps that were larger than the flood's earlier swing. It took the services that were hit from 126 to 0 of 320 beside pulses, and from 86 to 2 of 320 beside a wobble. But a flood that halved once, within a second of a service's rise, still cost it in 9 to 17 of 20 runs at 0.85 times the limit, and in up to 9 at 0.75. A usual TCP service that only grew was then dropped whole.

A dropped service is worse than some seconds at about the limit.

## Real packets

`SEED=6403` behind pmacct was late in 3 of 4 runs before the fix, and in none of 12 after it. These runs of `matches/random_floods_are_stopped` had `IN_TIME=1` and new seeds, on a busy machine. The first four were played just before the fix took its last form.

| exporter | seed | over the limit after 3 s, of 40 | the last second over it began at |
| --- | --- | --- | --- |
| softflowd, unsampled | 7101 | 0 | 0.38 s |
| softflowd, 1 in 3 | 7102 | 0 | 0.80 s |
| pmacct's IPFIX | 7103 | 0 | 1.37 s |
| pmacct's sFlow | 7104 | 0 | 0.20 s |
| softflowd, unsampled | 7201 | 0 | 0.95 s |
| softflowd, 1 in 3 | 7202 | 0 | 0.96 s |
| pmacct's IPFIX | 7203 | 0 | 1.67 s |
| pmacct's IPFIX | 7204 | **1** | 22.55 s |
| pmacct's sFlow | 7205 | 0 | 0.80 s |

The late one had not changed. A third of that first flood imitates the service, and its first filter [spares that](mimics-and-first-filters.md), so 1.0 to 1.1 times the limit passes. Two more runs gave 6.9 and 26.4 s. `SEED=1` behind softflowd has such a flood too, which took 6.7 to 7.2 s in four runs. At 75976981, which did not yet spare mimics, one run of each seed took 1.5 and 0.4 s.

[Letting the limit go first at the deadline](../experiments/limit-first-at-the-deadline.patch) was tried against those two. The looks go on while the leak is near the limit, and the service is dropped once the whole leak is over the limit and two standard errors over the protected load. `SEED=1` then took 3.1 s twice, and `SEED=7204` took 2.2 and 4.9 s. But mimics at the protected load lost their service in 16 of 360 runs, at 0.85 times the limit in 6 of 360, and at 0.75 in none. Three tests of sparing failed, so it is not in the product.

### With kin and trials

These runs had `IN_TIME=1`, on a machine with three times as much work as cores. Open vSwitch was not installed.

| exporter | seed | over the limit after 3 s, of 40 | the last second over it began at |
| --- | --- | --- | --- |
| softflowd, unsampled | 8101 | 0 | 1.37 s |
| softflowd, 1 in 3 | 8102 | 0 | 1.04 s |
| pmacct's IPFIX | 8103 | **1** | 4.11 s |
| pmacct's sFlow | 8104 | 0 | 0.73 s |
| pmacct's IPFIX, again | 6403 | 0 | 1.57 s |
| pmacct's IPFIX, again | 7204 | **1** | 4.25 s |
| softflowd, again | 1 | **1** | 6.18 s |

The two mimics had taken 6.9 to 26.4 s and 6.7 to 7.2 s. The late one of the 160 new floods did not recur in four more runs of `SEED=8103`, whose slowest floods took 1.6 to 1.8 s, so it has not been traced.

Of 120 further floods, one was late: the first on 198.18.14.7 of `SEED=9103` behind pmacct. It took 3.1 to 6.2 s in 10 of 10 runs of a debug build, and in 8 of 10 with the patch by which [matches must show that they spare](mimics-and-first-filters.md#a-quiet-service-seems-spared-by-luck). Three other floods of that seed were late in some runs. The first filter takes two thirds of it by their source port. The rest is SYNs and resets to the service's port, which leave about 1.17 times the limit. The match that stops them takes the service's SYNs too, so it probably waits for the burden of proof, as a mimic does. That has not been mended.

## First matches at a worth of 20

One of 240 first filters left the limit while its samples showed 0.6 times that for two seconds. That is chance, and has nothing to do with a change. Its leak ended 2.6 s after the onset, with a match for a later vector. A widening is owed within a second of the samples that prove a leak, and within 3 s, so its test holds it to the latter. Of 960 such floods, none that differs from its service passed for 3 s. Seven that partly imitate it did, for up to the 5 s that they lasted.
