# A month in a second

## The problem

`export --from 30d` was reported to take 405 s for 16 rows. It asked for each of 43,200 minutes whole, saved or not. The
page went back only seven days, a day to a request, and nothing gave a 95th percentile.

The archive already had an index: each minute's rows, dealt into 64 buckets by a hash of the customer. Using it would have
mended the export, but it had two faults. A bucket grows with the number of customers. And a row could be found only under
its customer's name, so a renamed customer's prefix, a shared /24 and a prefix with a tenant had no right history.

## Buckets or pages

The new index sorts a minute's entries, one for each customer and one for each row, and cuts them into compressed pages of 64.
One look-up finds a customer, and one range finds a network under any name.

One customer's series, for each minute that it spans, three times each. This is a development build with the file in memory, on
a machine at a load of about 60 (`experiments/a-month-of-minutes.patch`).

| rows with traffic | buckets | pages | the buckets' bytes | the pages' bytes |
| --- | --- | --- | --- | --- |
| 5,000 | 50 to 138 µs | 20 to 25 µs | 245 kB | 157 kB |
| 200,000 | 1,692 to 3,042 µs | 14 to 23 µs | 9.6 MB | 6.2 MB |

So at 200,000 rows a month would cost over 70 s from buckets, and costs about 1 s from pages. I expected two entries for each row to
double the index. Compression more than paid for them, on rows with one protocol and regular names; real names will compress less.

Minutes that 0.3.0 saved keep their buckets and are read from them, at the old cost. Rewriting them would have made the first start
after an upgrade decode a month of minutes. A cluster that 0.3.0 had run for two minutes exported the same bytes after the upgrade.

Two designs were not built. Sums for each hour would make a month 720 reads, but the percentile needs five-minute means, and minutes
arrive late and out of order from repairs. An index by prefix alone would give a renamed customer its history, but would also bill a
customer for a prefix's previous holder. The answer says instead that the minutes hold nothing under this name.

## End to end

A cluster with 200,000 rows and a made-up month on each replica, in which 100 of the customers have traffic. A month for all 200,000
would take over 600 GB. The build and the load are as above.

| | seconds |
| --- | --- |
| `export --from 30d --customer`, 43,189 lines, files in memory | 1.13, 1.30, 1.32 |
| the same from disk, with the files dropped from the kernel's cache | 1.51, 2.41, 2.93 |
| `--summary` | 1.00 |
| a /20 of 64 rows, by the hour | 1.67 |
| opening the page on **30 d**, until the percentile shows | 2.15 |

A breakdown other than by protocol or of one customer still reads each saved minute whole. It no longer asks for those that are not saved.
