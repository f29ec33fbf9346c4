# Covers ahead of need

**Problem.** One pulse on 10,000 hosts in 500 rows filled the budget of 3,000 with hosts' rules, and the leader then merged as few as it had to, again and again. With 150 ms between sites that made 10,219 changes of filter and 12,434 BGP updates, which is most of a minute for a router that installs 250 a second. The budget stayed full, so every other flood waited for a commit.

The mechanism is in [the internals](../docs/internals/storms.md).

## Knowing of a storm in time

A controller hears only proofs, and a replica proves a storm's victims over one or two seconds. Whatever is decided from the first 2,565 proofs is undone by the rest. These options were weighed on paper, and only the last was built.

| option | against |
| --- | --- |
| Cover once the proofs fill the budget, and then as far as is needed. | By calculation the pulse passes through hosts, /28s, /24s and /20s, in over 6,000 changes. |
| Assume that as many floods again will follow a burst. | 2,600 floods at once would have whole rows covered, where 35 pairs would do. |
| Have replicas send how many warm hosts wait. | A count does not say which rows, and a host at 0.7 times its limit can be warm. |
| **Have replicas name the hosts whose signs pass the limit within half a second.** | Chosen. It costs a few bytes for each victim, and comes before the first proof. |

Signs are no evidence. So a named host counts only once its row has a proved flood, it counts as half a victim in a cover, and no filter goes without a proof inside it. What is left is a row with a real flood, in which thousands of other hosts pass their limits for half a second and then stop. That row gets a cover.

## Which covers

One cover for each row with two victims is the simplest rule, but it would give a customer with two floods a cover on a whole /16 because others are in a storm. Zones are therefore taken by size and then by their number of victims, only until the storm fits. Those that are nearly as good follow, up to twice the saving. Without that margin the budget would stay full, and each later victim would force another cover.

The margin has a price. The pulse ends with 500 covers on all of its rows' addresses, where 2,700 filters had covered 80% of them. A storm that is barely one still keeps over 99% of its rules, which a test holds it to.

A cover is no flood of its own at the controller. Each victim stays a flood that is judged by itself, against vetoes, the pause and the plan, and the zone changes only which filter is sent for it. So the first victim's warrant stands for the cover.

## A slow router

BGP cannot take an update back or put one first, so the queue had to be in the enforcer. It holds filters and not routes. One queue then serves the simulated edge too, and the routes are still worked out by the code that keeps them safe. The cost is that a filter's routes are only reckoned beforehand, and corrected after each round.

Putting hosts ahead of wider filters would have made another customer's flood on a /24 wait for the storm. Putting the newest first would bury one that came while covers were still arriving. So a provisional filter says whether it is a cover.

A change under a wider filter went last, as if it could alter nothing. That was untrue of a drop inside a rate limit, and of a new never-block range, which waited for the whole storm. A change now goes last only if the wider filter has the same action, and any filter that the plan no longer allows goes before a storm's. At first those went before single floods too, and an independent check found that a wide range then held those up for 2.5 s.

A cover's whole protocols share a route only where a pace is stated, since [Nokia refuses such lists](edges-and-vendors.md). Signatures keep their own routes, because joining them would drop the whole protocol for the whole row.

## Measured

Each run has real processes in six sites that are 150 ms apart, with one shard, four collectors and six edges, on 8 to 16 cores of an idle machine. Another customer's flood begins every 250 ms. Times are in ms. The two earlier runs had four cores of a busy machine, so their counts can be compared and their times cannot.

| one pulse | slowest victim | other floods: median | slowest of 60 | changes |
| --- | --- | --- | --- | --- |
| before, on the busy machine | 3,826 | 1,964 | 3,046 | 10,219 |
| now | 912 | 676 | 866 | 792 |
| now, and the leader's site is lost 6 s in (two runs) | 851, 911 | 673, 672 | 889, 927 | 1,060, 500 |
| now, in one site | 593 | 524 | 589 | 536 |
| before, with a BGP edge and two protocols, on the busy machine | 7,280 | 3,016 | 5,026 | 12,434 updates |
| now, at a router that installs 250 routes a second (three runs) | 2,875, 2,774, 2,886 | 695, 698, 699 | 983, 1,078, 1,102 | 573, 590, 605 updates |

That router is BIRD, whose log of updates is played through a queue of that pace. The filters took in 2,038,000 innocent addresses, which is all of the 500 rows, against 1,634,000 before without the BGP edge.

Three pulses at 0, 70 and 150 s were run once each way. With the site lost, no victim took over 943 ms or lost its filter, and 660 other floods took 764 ms at p99. At the slow router the pulses took 2,872, 0 and 2,651 ms, in 626, 92 and 813 updates, and other floods took 1,003 ms at p99. The second pulse found the first one's covers in place.

A pulse that rises over a whole second is forecast less well. In the simulator it made 2,326 changes, against 1,110 for one that rises in 100 ms. At the slow edge they made 650 and 518, and took 2,853 and 2,549 ms.

Two ways to lighten the replicas were tried, in one or two runs each: no specimens for a storm's victims, and a quarter of the credit for watches. The slowest other flood took 896 to 967 ms, against 866 to 927 without them, so neither was kept.

## Wrong guesses

- **That other floods were slow in the simulator because of the storm's rules.** They took 1.4 s at the median, and the cause was the simulator's sockets of 128 kB. Its links carry about 3 MB a second at this distance, which probably also costs other floods their 300 ms under the whole pulse there.
- **That TCP's slow start held other floods up on real processes.** A first window of 3,000 packets changed nothing, on four cores that were saturated.
- **That all updates which the enforcer sends keep a router busy.** After a restart it announces every route again, and GoBGP passes none on. Counting those would have held a new block back for 12 s.

## What remains

- **Other floods miss 900 ms at the slow router.** In most single pulses only the one that begins in the same moment is slow, with or without a pace. It is proved among the storm's first 1,500 hosts, and takes 590 ms in one site. The collectors' links carry ten times their usual bytes in that second, which is the likely cause. At the slow router it may also find 100 to 400 ms of routes ahead of it.
- **A slow router removes covers late.** In the run of three pulses, the second one's covers were due to end just before the third began. The listings and the router's log together showed 6,720 victims that were stopped and then not, before their new covers came. The times fit ends that were still waiting their turn as the pulse began: 336 covers go in 1.3 s at that pace. A test of the queue confirms that ends go on until the pulse's first proof, and that none goes after it. Holding an end while its filter drops was not built, since a BGP edge learns of drops later than the proof comes. Those victims were stopped again within 3 s of the pulse's start.
- **Every victim inside a cover is still proved,** since the cover may miss its protocol. Collectors could leave out of the signs what a cover matches.
