# Limits that can be learned

## The problem

`suggest` took three times each row's busiest second. To keep floods out it skipped every row that had alerted, and those are exactly the
busy rows whose limits are wrong. It cut quiet rows so low that one download was blocked. A flood that raised no alert taught
three times its own size.

## What counts as sustained

The archive has each row's busiest second for each minute, and ready-made for each hour.

| option | fault |
| --- | --- |
| the mean of a minute | It is kept for rows only, and four seconds at 20 Gbit/s still add 1.3 Gbit/s. |
| a percentile of the minutes | A week of 200,000 rows is two billion peaks to read. A weekly backup falls outside it. |
| the lowest of three minutes in a row | It needs the same two billion peaks. |
| **the third highest of at most 170 slices** | chosen: a week is 168 ready-made hours, and a row needs 18 numbers |

These were compared by reasoning, and only the last was built. A brief flood touches two slices at most. Repeated floods reach three, so
slices that the record of attacks shows as flooded are left out first.

The first version gave up leaving them out when they were most of the period, so that a row which alerts all day is still learned.
The black-box check showed the fault: a host that had been blocked throughout was proposed 1.3 Mpps for its 200 kpps limit, and the reload
ended the block in mid-flood. That exception now holds for alerts only.

At first only alerts of under two minutes were left out, so one attack of three hours was learned. The record of attacks tells two more things: on how many days a
row had long alerts, and whether their excess was only flood signatures. A long alert is now learned only if it is a habit, on three days or on each day of a shorter
period, and has more than signatures. A plain UDP flood that comes daily still cannot be told from an evening peak. The list of changes shows it, and the manual says so.

An idle row has its built-in limits written out. Otherwise it would go live with limits that never block.

## The whole path

One router sampled 1 in 1,000 at random, for a 5 Gbit/s cache, a 15 Gbit/s CGNAT /24, an idle row that made one 0.9 Gbit/s download, and a
0.3 Gbit/s shop that was attacked at 20 Gbit/s for 4 s across the end of a minute. Four minutes were saved.

| row | limit before | learned | preview |
| --- | --- | --- | --- |
| cache, host | 2 Gbit/s, built in | 17 Gbit/s | nothing |
| CGNAT, subnet | 10 Gbit/s, built in | 47 Gbit/s | nothing |
| idle | built in | the same values, now chosen | nothing |
| shop | 2 Gbit/s, built in | 2 Gbit/s, and the flood is named | that flood, blocked |

The edge had no filter from the start until 30 s after going live, a second download included. Floods on the cache and on the idle row
were then both blocked. With 200,000 more rows, all with traffic, the outcome was the same. There `suggest --write` took 4.6 s and `preview` 2.2 to
6.2 s, in a development build on a busy machine. A week has 168 slices and not four, and was not timed.

## Limits of the preview

It reads whole seconds and upper bounds, and does not replay the detector. A window lists only hosts that are heavy in the whole
network, so for the present it also asks each busy subnet for the bound on its unlisted hosts, and then names the subnet.
