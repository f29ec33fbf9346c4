# Sparing the usual traffic

Four known issues were about what a rule takes. In each, the choice was made without something that the cluster knew, or would know within a tick.

## Pulses

Four of 50 UDP floods had their host's own TCP taken, when that came for 50 ms of each second. The first guess was the choice of classes, but that already
compares a class with its busiest window. The filters showed the cause: `tcp src 100.0.1.0/24`. The search for further vectors compared a pulse with the *mean* before,
and the pulse came from new clients, so a match on it looked free.

A follower now notes how far each class rose over its mean in the twenty fifths of a second before the flood, and expects that much. It does so only if those vary
twice as much as sampling explains. Taking the busiest fifth always would raise steady traffic's bar too, and hide real vectors, so that was not built.
The script now takes TCP in none of 50.

### Pulses with no past

Pulses 5 s apart were still taken at every phase, since the past that is compared is four seconds long.

| option | why, or why not |
| --- | --- |
| A longer past. | It only moves the border, and every watch pays for the backfill. Not built. |
| Give a class back when it has stopped. | Edges may hide what they drop, so a vector seems to stop too. Not built. |
| **Ask that a vector lasts.** | Chosen. It needs no past, so the time between pulses does not matter. |

A class has a pulse if most of it lies within 200 ms, which is the shortest flood, and is less than the limit allows in a second. The class is then judged without that stretch, and looked at again.
A vector that has just begun soon outgrows one of the two bounds. The choice of classes and the search for further vectors use the same test.

A grid of 180 lone pulses (10 to 150 ms, floods at 2 to 30 times the limit, six phases) guided the design, so it is no independent measure.

| form | pulses taken, of 180 |
| --- | --- |
| Choose again without the pulses. A young flood is a pulse too, and then the host's TCP was all that was left to take. | 20 |
| Only take classes away, and count none as a pulse if it came together with the others. | 13 |
| Wait while the flood is no older than 200 ms, and compare with the time before it. | 4 |
| Wait until the other classes have a third of their samples outside the pulse. | 0 |

The price is that a large flood of several classes waits until it is 200 to 300 ms old. One at twice its limit is not proved before then, and pays nothing. These are the milliseconds until the detector's
filter stopped the carrier's mix of five protocols, at the median and the 99th percentile, with a tenth of the samples 100 to 400 ms late. The first row has 1,000 floods, and the others 200.

| worth | times the limit | without the test for pulses | with it |
| --- | --- | --- | --- |
| 100 | 2 | 480, 640 | 480, 640 |
| 500 | 2 | 480, 560 | 480, 560 |
| 100 | 4 | 260, 320 | 260, 320 |
| 100 | 10 | 100, 140 | 220, 280 |
| 100 | 30 | 40, 60 | 220, 220 |

### Longer pulses

A pulse of 300 ms beside a flood at four times the limit is still going on when that flood is proved, after 200 ms. Until it ends it sends what a vector does. The first filter must cover every protocol that has plainly risen,
so the vector's side is owed, and the pulse is taken. `a_vector_that_begins_like_a_pulse` holds that side. What can be chosen is how long the mistake lasts, and it had lasted for the rule's life.

| option | why, or why not |
| --- | --- |
| Wait until each class has had a second's limit. | Five protocols at twice the limit would wait 2.5 s. Not built. |
| Remove a match whose traffic has left the export. | Every vector behind an edge that hides its drops would be let through again. Not built. |
| Do so only while the rule's other traffic is still exported. | The two may enter by different routers. Not built. |
| **Do so router by router.** | Chosen. A router shows that traffic has ended only for as long as it went on exporting the rule's other drops. Elsewhere that traffic is taken to go on. |

The fall must have a log-likelihood ratio of 12, and end at about the usual load. The whole pulse, with all else that passes, must fit under the limit in one second, so no flood returns if it comes again.
Its class then leaves the follower's scope, at the siblings too, or the next pulse would be taken for a leak. Only a proof on exact sums brings it back.

In 30 cases with pulses of 250 to 600 ms, no TCP is dropped from 2.5 s on. The first form kept a pulse that had been proved before the flood, since it trusted only the rule's first matches to be at every edge.
Later ones now count too if the first did not stop the flood.

That form also trusted what any router had exported before the replica's first choice. A simulator seed then lost a vector's match for 230 ms, probably because a quicker sibling's filter had hidden it by then. Only drops that are
exported half a second after the rule's commit count now.

Behind edges that hide their drops, a pulse that outlasts the filter's installation and a vector have the same export for good, and a test holds that both stay dropped. One that ends just before that stays too. Counters for each match would tell them apart, but they reach only the controllers.
A rule with no fingerprint has no way to give a class back, and a rate limit makes any traffic fall, so those keep the pulse too.

## A past that all collectors have lost

UDP at 0.6 times the limit and TCP at 0.75 give the same samples after a restart, whichever is the flood. The rule took the UDP.

| option | why, or why not |
| --- | --- |
| Keep each host's classes from its signs. | It adds work to every sign, for a rare case. |
| Let a window's counts accuse a class. | A window from before the routers began would accuse all. |
| **Let them only clear one.** | Chosen. If some classes are at twice the window's upper bound, and the others are under the limit together, the others count as usual. |

The replica reads its newest complete window that is added up already, at most four times a second, and only for choices that wait within 15 s of a break. In a whole simulated cluster
the rule took all UDP without this, and takes only TCP with it.

An upper bound may hold the host's neighbours, and a new cluster has no window. Then nothing that the cluster has tells the two situations apart, both are owed a block, and they need different ones.
TCP is spared, since few floods are of plain TCP.

## A flood that is proved before it is watched

Two of ten floods at 150 times the limit kept all of UDP. That had been put down to the edge hiding too large a flood. The trace of one showed a first choice on no specimens at all, 17 ms into the flood,
and after that the edge did hide it. A proof now waits for the collectors' answer to its target's watch, until 100 ms after that was asked for. A flood at twice its limit has been watched for longer, and does not wait.
That pair's collateral fell from 19.2% to none over ten seeds, and that of all 32 pairs from 1.4 points above their answers' to 0.9.

## A part that imitates the service

A third of one flood lifted its service's UDP from 0.32 to about 0.95 times the limit, behind a router that was 0.7 s late. It was stopped 0.6 s after its deadline, for two reasons.

- The class had not doubled against its busiest window, so it was left for two seconds, though its rise had a log-likelihood ratio of 29 after one. A rise that passes a target's own test of chance
  is now taken at once if the target is at 0.9 times its limit. The class must also be half as much again as in the second before, so that a server which has just started is no rise.
- Its matches were chosen on rates up to the present, of which the last 0.7 s had not been reported. The span now ends the median lag ago. A first form of that, which ended at the newest specimen, gained 0.2 s by itself.

Beside a service at 0.7 times its limit, the longest leak in ten seeds is 1.08 s as before, for a goal of 1.2 s.

Seed 5034000041 then showed another way to be late. The samples of a flood at six times its limit showed 2.5 times in its first second, probably because one of its two routers was late.
Matches that seemed to leave 0.7 left more than the limit, and the flood was stopped 1.1 s after its deadline.

A trace confirmed the guess. Half of the flood came 0.7 s late, and the median lag was the prompt router's. Every review chose on a span of which the late router had reported only the start, so the flood
seemed to be 2.4 to 3.3 times its limit for 1.4 s. A review now takes each sample's rate over the part of the span from which one as late could have arrived.
Such weights had been [dropped from the choice of classes](choosing-a-rule.md#the-faults-that-remained), since traffic that moves to a prompt router would count twice. So the sum is never raised over that of the part which all have reported,
and no leak is found by weights. The seed is now stopped in time.

## A replica that joins late

In a soak, a replica restarted five seconds into a flood of one length on a game. When the flood changed its length, the rule took the game's whole port. The ten seconds that the collectors had described to that replica held the flood, so it
had no usual traffic. On another host it took a short flood for the usual traffic, and gave a collateral of 100%.

Siblings could send each other their baselines, but a shard that takes over a row has no sibling with one. So a follower now compares its past with the rule that it finds. If that hits a tenth more of the past than its `collateral` says,
the past holds the flood, and only what the rule lets through is taken for the service.

Two more pasts were wrong. A replica that had been deaf dated the flood from its return, so the past now ends before any second at 1.5 times the limit. And a collector that had just started counted its wait for templates as quiet time.
That made the service seem to rise, and a flood seem usual. Its past now begins with its first specimen, if chance does not explain the wait.

## Ranges that fit by luck

A flood at six times its limit came from a network that also had 2% of the service's clients. To spare those few, the first filter cut the network into ranges of lengths and ports, and left 1.22 times the limit.
It was the first answer whose samples looked stopped, so no other was tried. Where fitted ranges may by luck leave the limit, lower prices are now tried too, and an answer that is safe is worth 5% of the service.

| form | first filters that left the limit or more | mean collateral |
| --- | --- | --- |
| before | 16 of 600 | 1.8% |
| one more price | 4 of 600 | 1.8% |
| **two more** | 5 of 2,000 | 1.8% |

Each of those five was widened 200 ms later.

## What cannot be told apart

In seed 5000101005, a filter on all UDP was narrowed to a botnet's network. The flood had changed its shape 0.6 s before, behind an edge that hid it, and passed for 250 ms. A flood that keeps its shape has the same export, and is owed the narrower filter.
Even with prompt export, a shape can change while new matches are on their way, so the simulator's check forbade every narrowing. It now judges new matches by the last shape that has been in the export for a second, and a second check gives the rule one second to follow
the shape that they reveal. The replica that narrowed it had waited 1.5 s, since it was a sibling that had chosen the coarse filter. It now waits 150 ms.

The answer of "a mimic behind resets" leaves 0.93 times a limit worth 100, and seven of ten seeds went on to drop the mimic's kind. A leak at 1.05 must be stopped within 1.2 s. In that time the two give 112 and 126
samples, with a standard deviation of 11, and the first has a dozen such spans to be unlucky in. So no rule can stop the one and spare the other. Only traffic under 0.9 is promised no block, and 0.75 at this worth under random sampling.
The leak's side is taken. A test holds the same pair to no collateral when it leaves 0.75, and the original to every other goal.
