# Feeding fifty dashboards

## The problem

Fifty open pages must each show data under 1.5 s old, without slowing a block. They share the controllers with
the rules. The full list of 1,000 rules is about 740 kB of JSON, and changes every second.

All figures are from a development build, on a 32-core machine that other work held at a load of 150 to 230.

## Polling or push

One controller, 5,000 customers, 1,000 rules and 40,000 records a second. CPU is from `/proc`, over 15 s.

| viewers | cores | to each viewer | oldest data |
| --- | --- | --- | --- |
| none | 0.043 | | |
| 50 polling the series, rules, alerts and status each second | 0.621 | 743 kB/s | not measured |
| 1, pushed | 0.089 | 83 kB/s | 1,167 ms |
| 50, pushed, on one view | 0.100 | 83 kB/s | 1,188 ms |
| 50, pushed, each on another customer | 0.310 | 4 kB/s | 1,209 ms |

Push won, though the comparison credits it with two things: it encodes once for all viewers, and it sends a page
of 100 rules where polling gets all of them. It also knows when a second ends. A tick 150 ms after that gives an
age of at most 1.15 s plus the work, where a poll at an arbitrary phase reaches 2 s.

A feed is a table of encoded events with version stamps, and not a broadcast queue. That one structure gives a new
viewer the past, replaces a second when it settles, and lets a stalled viewer cost nothing.

## Do they slow blocks?

`floodwall bench --customers 5000 --addresses 200000 --rate 300000 --seconds 30 --floods 200`, with and without
`--dashboards 50`. The first two runs were one after the other, and the later pairs side by side.

| runs | dashboards | records the generator skipped | time to block, p50 / p99 | data age, p99 | controllers' cores | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| in turn | 0 | 99,264 | 561 / 861 ms | | 0.16 | pass |
| | 50 | 101,040 | 806 / 1,693 ms | 4,627 ms | 0.38 | pass |
| pair 1 | 0 | 1,265,880 | 830 / 2,065 ms | | 0.13 | 5,321 wrong answers |
| | 50 | 963,520 | 644 / 3,193 ms | 7,392 ms | 0.37 | 4 wrong answers |
| pair 2 | 0 | 0 | 552 / 666 ms | | 0.17 | pass |
| | 50 | 0 | 557 / 718 ms | 1,458 ms | 0.44 | pass |

Only in pair 2 did the machine have the CPU to send the load, and there dashboards added 5 ms at the median. The
other runs measure starvation, and disagree on which side is slower. One pair is thin evidence, and none of this
is at a carrier's size.

## Filling in the past

A new chart wants 120 windows, and each is fetched whole from the shards. They are loaded newest first, one at a
time across all charts, resting as long as each took. That took 2.5 s in the cluster of the first table, and 0.5 s
when the points were cached. It grows with the size of a window. Having the replicas answer for one customer,
without sending the window, would remove that, and is not built.

## Wrong guesses and bugs

- **The flag was set at 4.5 s.** A starved browser drew it 4,322 ms after its server was killed, too near the limit.
  Silence of 2.5 s now raises it too, and the age limit is 4 s: 2,180 ms after a kill, 2,575 ms after a freeze.
- **One frozen collector does not make the data stale.** A test assumed so, and failed: the other collector's
  heartbeats keep the latest second moving. But the page then showed `0 pps, open` with no warning, because it
  marked only `partial` seconds, and an open one can name what it lacks too. Now any second with something missing
  is hatched and its figures get a `≥`. The test became two, for one frozen collector and for all.
- **The figures always said "open".** The series cache served each unsettled point once more while it loaded the
  next, so every status was a second late. The feeds now keep only complete points.
- **Drops were sampled by the dashboard's own tick.** The chart had holes, and was empty for whoever opened it after
  an alert. Each rule now keeps two minutes of them.
- **Colouring the six highest peaks** gave every colour to floods that had lasted a second. The mean would hide a
  new flood for a while. The cube root of the sum of cubes shows both.
- **Evidence had percentages.** The lists are cut to their heaviest entries, so a port with 1 of 89 kpps read 6.3%.
  It shows rates now.
