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

- The first three carrier runs shared the machine with compilers (load average over 90). The generator
  ticked up to 2 s late and said that it had fallen behind; blocks took up to 16 s. In one, complete
  windows were up to 2.4% off the truth, probably because routers that send one burst every second or two
  with whole-second headers give too little to fix their clocks by. No figure from a run that fell behind is used.
- The judge first failed the long-flow scenario for having no complete window. The cluster was right: the
  routers announce a 60 s timeout, and the judge asked after 4 s. It now waits for the announced timeout.
