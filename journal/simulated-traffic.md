# Keeping the truth of 12 million records a second

The benchmark has to know exactly what it sent, for any address and any second, while sharing a machine
with the cluster that it measures. Later it has to do so from many machines at once.

## What the truth is

| option | cost under load | |
| --- | --- | --- |
| a table of counts for each address and second | a cache miss a record, and tables of a million entries to merge across threads | not built |
| count only some probe addresses | small | not built: it cannot show an absent heavy hitter or customer |
| make each record a pure function of (stream, router, number), and note runs of numbers | one entry for each router and tick, joined each second | chosen |

With runs, the truth of a window is recomputed by replaying it, after the load has ended. Parts from
different machines add by concatenation, and a blocked record just splits a run.

Measured with `floodwall sim --preset carrier --seconds 6` into sockets that nobody read, on a 32-core VM
that was busy compiling (one run each, start-up included):

| format | records | datagrams | user | kernel | cores |
| --- | --- | --- | --- | --- | --- |
| IPFIX | 72.0 M | 2.78 M | 6.3 s | 8.5 s | 2.5 |
| sFlow | 71.4 M | 10.04 M | 7.4 s | 29.9 s | 6.2 |

The kernel's cost, 3 µs a datagram, is the larger part. Segmentation offload would cut it, but would hand
the collector batches that no router sends, so it is not used. `tshark` dissects a capture of all four
formats with no expert warning.

## A bound of 0.1% cannot be checked against a truth that is 10% wide

A record within 50 ms of a window's edge may count on either side. With even traffic that is a tenth of
every window, so the obvious check (between the sure records and the possible ones) would pass a sketch
that is a hundred times too loose. Keeping all traffic away from all edges would hide clock errors and
change the load. So only every fifth window is kept clear: flow records near its edges end 51 ms before
them, and sFlow samples wait. Floods are never moved, since their timing is what is being measured.

## An innocent background

Under Zipf 1.0 at the carrier's rate, some 22,000 addresses are too busy for a limit worth 100 records a
second. Each gets a row with a limit of (1.4 m + 5 √m + 8) / 0.9 for a mean of m, which makes 32,092 rows
for 5,000 customers. The 1.4 allows for the sender itself: it makes up at most 250 ms of a delay, and
beyond that skips records and says so, because a catch-up burst would be a real flood.

## What went wrong

- The judge first failed the long-flow scenario for having no complete window. The cluster was right: the
  routers announce a 60 s timeout, and the judge asked after 4 s. It now waits for the announced timeout.
- The judge called it an early withdrawal when a filter that no controller had acknowledged lapsed, as it
  is meant to. That is now a missed flood and nothing else.

## A generator that ran late

At the carrier's load, some ticks came 250 to 350 ms late even on 32 cores. The suspects were the audits, the
pacing and the cost. Audits are replayed only after the run, so it was the cost of each thread: five threads took
about half a core each, and a thread that needs more than its fair share falls behind for as long as the scheduler
leaves it beside busy processes. A third of its time went on waiting for memory, one address at a time.

Now a thread gets a quarter as many routers, and draws 64 addresses before it uses any. The records are the same.
With a fifth of the carrier's routers for 10 s, on 8 cores shared with compilers, alternately:

| | worst delay | records skipped | user time |
| --- | --- | --- | --- |
| before | 291 ms, 25 ms | 103,796, none | 3.4 s, 3.8 s |
| after | 21 ms, 4 ms | none | 2.5 s, 1.9 s |

Raising the threads' priority was not tried, because it needs root.

## Wrong counts on a starved machine

The first six carrier runs shared the machine with compilers (load average 33 to 120), and the generator
fell behind in all of them. One passed; in the others blocks took up to 16 s or never came, and three of
those had counts out of bound, some in complete windows (a total 2.4% low).

To tell the cluster's fault from the generator's, we stopped and continued one side at a time, at 200,000
records a second for 36 s. Each node ran for about 150 ms between stops of up to 1.5 s; the generator ran
for about 8 ms between stops of up to 1.2 s. One run each, with over 70,000 counts checked:

| starved | formats | counts out of bound |
| --- | --- | --- |
| every node | IPFIX | 0 |
| every node | v5 and sFlow | 0 |
| generator | IPFIX | 0 |
| generator | v5 | 0 |
| generator | sFlow | 16 |
| generator | v5 and sFlow | 2,384 |
| both | IPFIX | 0 |
| both | v5 and sFlow | 1,175 |

Only a starved generator gave wrong counts. It stamps a tick's sFlow samples and is stopped before they
leave, so even a router's quickest datagrams are far over 20 ms old, and its clock is misjudged. The
carrier runs were IPFIX, and this did not reproduce them. The likely cause there is that a burst every
second or so, with whole-second headers, fixes a clock too loosely; that is not shown.

With every node starved, two filters left an edge about 9 s after onset although their rules are listed as
acknowledged before then. The timing fits a provisional filter lapsing at an edge that had not yet received
the committed set.

## Random sampling, and a thousand floods at once

Runs of record numbers suited evenly paced floods. A randomly sampled flood over 400 routers has one to three records a second at
each, so nearly every record would be a run of its own: by calculation 1.6 M runs a second, or 6 GB a minute. And every thread
followed every flood's whole schedule, which for the victim with 40% is 4.8 M draws a second in each of 40 threads.

Now time is cut into slots of 4 ms, and all that a router samples in a slot is a pure function of the seed, the router and
the slot. One Poisson draw says how many flood records the slot has, and each picks its flood in proportion to the rates. That is the
same distribution as a Poisson process for each flood, at a cost that does not depend on their number. The truth is one range of slots
for each router, and the judge replays every record for the totals. Only each flood's first seconds are kept record by record, for the ideal detector.

The background's count stays even, and only its addresses are random. With the seeded simulator's 150 records a second, Poisson gaps would pass
50 ms every few seconds, and a router with whole-second headers is promised nothing then.

The formula for an innocent limit assumed one weight. With records of up to four packets at 1 in 4,096, its constant term alone
would take 145 kpps of a 200 kpps limit. A Chernoff bound over the real weights replaced it. The tidy load has 32,079 rows under it,
against 32,092, and the untidy one has 24,926.
