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

A cover's whole protocols share a route only where a pace is stated, since [Nokia refuses such lists](edges-and-vendors.md). Signatures keep their own routes, because joining them would drop the whole protocol for the whole row.

## Measured

MEASURED

## Wrong guesses

- **That other floods were slow in the simulator because of the storm's rules.** They took 1.4 s at the median, and the cause was the simulator's sockets of 128 kB. Its links carry about 3 MB a second at this distance, which probably also costs other floods their 300 ms under the whole pulse there.
- **That TCP's slow start held other floods up on real processes.** A first window of 3,000 packets changed nothing, on four cores that were saturated.
- **That all updates which the enforcer sends keep a router busy.** After a restart it announces every route again, and GoBGP passes none on. Counting those would have held a new block back for 12 s.

## What remains

REMAINS
