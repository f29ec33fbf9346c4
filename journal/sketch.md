# The sketch

This describes 0.3.0, and its experiments build at commit 7cafafa. [counting-lane.md](counting-lane.md) says what has taken its place.

## The problem

A sketch has two jobs here, and they are three orders of magnitude apart.

- Every count that is shown must be within 0.1% of the window's total. At 12 M records a second that allows an
  error of 12,000 records.
- A limit of 100 kpps at 1 in 1,000 is worth **100** records a second. A flood at twice that, spread over 60
  collectors, is 3.3 records a second at each, among 200,000.

A sketch that is sized for the first job cannot do the second, and "every count" rules out a bound that is only
probable.

## What the known sketches promise

**Count-min** with width *w* and depth *d* never underestimates. For one key, the overestimate is above
e·*T*/*w* with probability at most e^−*d*. Sketches with the same hashes merge by adding cells, and the merged
sketch is the one that a single pass would have made, so the bound survives merging. But it is a bound for one
key at a time: at 2,719 × 5, up to 0.7% of keys may be outside it. It also gives no lower bound but zero, so it
can never prove a flood.

**A list with a floor** keeps the keys above some count and says that all others are below it. Misra-Gries and
SpaceSaving are this with the floor at about *T*/*k*. The bound is certain, holds for all keys at once, and
merges: lists add, and floors add. A key's interval is its listed sum, up to that plus the floors of the lists
that lack it. The cost is in that sum. Sixty floors of 15 records hide 900.

## Measured

`cargo run --release -p sketch-experiments -- textbook`: one second, 60 collectors, 12 M records, Zipf 1.0 over
2 M addresses, 200 floods of 200 records. One unit is counted, and sizes are varints. An innocent is an address
under 90 records whose upper end is over 100.

| sketch | overcount, mean and worst | innocents that look over the limit | floods proved | bytes a record |
| --- | --- | --- | --- | --- |
| count-min 2,719 × 5 | 1,849 and 9,417 | 2,088,035 | 0 | 0.07 |
| count-min 65,536 × 4 | 40 and 789 | 15,432 | 0 | 1.31 |
| count-min 1,048,576 × 4 | 0 and 32 | 0 | 0 | 20.90 |
| top 1,000 of each collector | 826 and 829 | 2,088,035 | 0 | 0.01 |
| keys with over 15 records | 897 and 900 | 2,088,035 | 0 | 0.01 |
| keys with over 3 | 177 and 180 | 2,088,035 | 0 | 0.06 |
| keys with over 1 | 58 and 60 | 333 | 200 | 0.16 |
| every key | 0 | 0 | 200 | 0.73 |

All keep the 0.1% bound on this input. The textbook count-min makes nearly every address look like a victim, and
the one that is wide enough costs 29 times as much as listing every key. So at low limits the right sketch is
close to no sketch, and the floor has to follow from the limit.

## The choice

Each count is an interval. The API shows the upper end, and detection uses the lower. A host's traffic is listed
unless a count-min sketch at the collector can certify that all it has absorbed of that host is within a floor.
What it absorbs is counted by subnet. [docs/sketches.md](../docs/sketches.md) has the four-line proof that the
bound always holds.

This turns count-min's weakness around. Its one certain property, that it never underestimates, is all that the
proof uses. A collision lists a light host, and cannot hide a heavy one.

It is exact enough for the low limit because the floor is at most 1/32 of the limit divided among the collectors.
For 100 records and 60 collectors that is 0.05 of a record, so nothing is absorbed and the lower end is the truth.

The gate's hashed counters are not sent. At a size worth sending they tighten nothing: the table's first row is
1,849 over on average, where the subnet's counter and the floor already give under 30. The subnet counters are
one count-min row whose hash is the prefix, and they are needed anyway.

The gate has since been given a smaller job; see [the hold](#the-hold-again).

## Against nominating

The alternative lets each collector withhold 0.6 of its share of a limit, and has the aggregator ask for exact
counts of any host that shows 0.2 of it. Both were built (`floors` and `nominate` in the same program, 20 ms
deltas, all three units, real encoding and real detection). The delay is from onset to proof.

| limit, flood, round trip | design | delay, median and worst | entries a record | bytes a record |
| --- | --- | --- | --- | --- |
| 100, 2× | every key | 509 and 520 ms | 0.67 | 3.44 |
| | **floors** | 509 and 520 | 0.55 | 2.88 |
| | nominate | 511 and 690 | 0.41 | 3.05 |
| 100, 2×, 80 ms | nominate | 512 and 770 | 0.41 | 3.03 |
| 100, 10× | **floors** | 109 and 120 | 0.56 | 2.91 |
| | nominate | 110 and 164 | 0.42 | 3.07 |
| 100, 10×, 80 ms | nominate | 123 and 190 | 0.42 | 3.05 |
| 100, 2×, Zipf 0.8 | **floors** | 506 and 520 | 0.87 | 4.37 |
| | nominate | 507 and 690 | 0.40 | 3.21 |
| 10,000, 2× | every key | 511 and 520 | 0.65 | 3.35 |
| | **floors** | 534 and 557 | 0.15 | 0.86 |
| | nominate | 511 and 574 | 0.07 | 0.91 |

Nominating sends a quarter fewer entries at the carrier's skew and half as many on flatter traffic, which
matters, because entries are what aggregators spend their time on. It lost on the number that comes first: its
worst delay is 170 to 250 ms longer. Its figures are also flattered, since it would need a faster stream for
subnets, and its proofs would depend on a path back to the collectors that a partition can cut. A lower
nomination threshold might shorten its tail; that was not tried.

## Wrong guesses

- **That the gate alone would reach a byte a record at high limits.** Subnet counters sent every tick cost more
  than that by themselves. Light entries also have to wait, which is the hold.
- **That the hold was free.** Its first version, a map of vectors made anew each second, took a collector from
  about 100 to 340 ns a record at high limits. See [counting.md](counting.md).
- **That held traffic could be dated like whatever released it.** With one router 700 ms late, that piled a
  prompt router's traffic onto the late one's slices, and 0.8 times the limit read as 1.04. The simulator found
  it; see [simulator.md](simulator.md).
- **That overlapping its cache misses would make the hold cheap.** With limits worth 10,000 records a second,
  sketching costs about 170 ns a record against 50 with low ones. Reading the gate's and the hold's lines ahead took
  off about a fifth. An entry still touches five scattered lines, and that costs a collector more than it saves the
  three replicas. It is kept for the bytes, and because a spray reaches the aggregators as subnets.
- **That a byte a record was in reach at high limits.** It is 1.6 in one process and 2.1 in a cluster. A collector
  sees some 17,000 subnets a second, and one counter for each and each class is by itself an estimated 0.85.

## The hold, again

The first hold kept a list of crumbs for each subnet, and released them whenever they reached a leeway. That needed a table, a
search and a rule about dating, beside a gate that decided what went unlisted. It was a third of a collector at high limits.

The second keeps only the *first* leeway of each host and subnet in a second, and lets the rest pass. Nothing that waits is then
ever looked up, so waiting is an append. The release sorts it all and knows each host's exact sum, so the floor needs no
sketch. The count-min gate now bounds only what waits. A span still hides at most two leeways.

Both in one process, on the same records, on a busy machine (1838fcc has the first):

| load | hold | sketching, ns a record | entries a record | bytes a record |
| --- | --- | --- | --- | --- |
| 60 collectors, limits worth 100 records | crumbs | 65 to 76 | 0.63 | 3.71 |
| | **append** | 49 to 52 | 0.65 | 3.77 |
| the same, 10,000 | crumbs | 176 | 0.28 | 1.64 |
| | **append** | 83 to 101 | 0.38 | 2.23 |
| one collector, a row at 8% of its limit | crumbs | 184 | 0.32 | 1.80 |
| | **append** | 74 | 0.53 | 2.49 |

The figures for the second include a quicker lookup of owners, and its first row a shorter form for repeated IPv6 hosts. Three
replicas pay for the extra entries: 8 and 12 ns a record each in the last two cases, which leaves a gain of 50 to 75. The
price is bytes, which are now further from the goal of one a record. Time in the collector was preferred, since it also sets how
much one collector can take, and the code is a fifth shorter.

- **A wrong guess: that no branch means no stall.** Deciding a piece in one loop took 45 ns. Each decision's store could be the next
  one's load, so the long chain of arithmetic before it ran one piece at a time. Working out the weights in a loop of their own took
  off a sixth.
- A row's leeway is still split evenly over its subnets. That is what binds in the last case.
