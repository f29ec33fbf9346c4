# Lasting does not make traffic a flood

## The problem

At 1 in 2,000, a limit of 200 kpps is worth 100 samples a second, which the manual and `suggest` both chose. An independent, model-run evaluation sent ten hosts a steady 170 kpps, and all ten were blocked within 41 s.
[The test of chance](chance.md) asked only whether traffic was over 0.75 times the limit. Ten seconds at 0.85 times prove that, and one lucky second then crosses the limit.

## The choice

A span must now be unlikely from each load that is protected at its worth, and from the limit itself if it is longer than 3.3 s less its slack. The old test stays as one of these, so no rate of false blocks can have risen.

| against | ratio that a span must reach |
| --- | --- |
| 0.75 times; 0.9 times from a worth of 145; 0.95 times from 385 | 22 under a second, 19 up to 1.05 s, and then 20, as before |
| 0.85 times, from a worth of 98 | 19, but 17 from 0.55 to 0.75 s, and 16 from 1 to 1.05 s |
| the limit itself | 7 |

The limit alone will not do for long spans. A minute at 1.25 times a limit worth 5 must be proved, and gives only 8.7. At a worth of 0.5, a ratio of 7 against the limit is one of 15 against 0.75 times.

The thresholds against 0.85 times were chosen in a model with whole counts, at a worth of 100. The delay is that of floods at twice the limit on an idle host, at the 99th percentile, of 30,000.

| thresholds | blocks a month | delay |
| --- | --- | --- |
| 20 for every span | 0.07 | 87 ms, and a burst of one second is lost |
| 17 from 0.6 to 0.7 s, 16 at 1.05 s, 21 for shorter spans and 19 for others | 0.59 | 10 ms, and 20 ms beside usual traffic of 0.2 |
| 17 from 0.5 to 0.75 s, and otherwise nearly the same | 0.86 | 7 ms |

Bursts in records of two or three packets were lost with 19 for a span of exactly one second, so that has 16 too.

## What it gives

`false_blocks::table` estimates the blocks in a target's year by importance sampling, from 20,000 draws a cell. It asks for no crossing and tries every span that slack adds, so the figures are upper bounds.
It now draws the likelier spans more often. At a load where plain counting works, a test holds the two within a quarter of each other.

| load | worth | allowed | one rate | 500 to 4,096 | 500 and 16,384 |
| --- | --- | --- | --- | --- | --- |
| 0.75 | 0.5 to 90 | 1 | 0.24 to 0.55 | up to 0.02 | up to 0.01 |
| 0.85 | 100 | 12 | 9.65 ± 0.37 | 0.49 | 0.13 |
| 0.9 | 150 | 1 | 0.67 ± 0.03 | 0.06 | 0.03 |
| 0.95 | 400 | 1 | 0.72 ± 0.04 | 0.18 | 0.05 |
| 0.95 | 10,000 | 1 | 0.67 ± 0.03 | 0.44 | 0.36 |

## What it costs

`chance::table_of_delays` plays randomly sampled floods on an idle host to the real detector: 10,000 for each line at twice the limit, and 200 for the others. Times are in seconds.

| load | worth | median before | after | 99th percentile before | after |
| --- | --- | --- | --- | --- | --- |
| 2 | 20, 50, 90, 95, 150, 400 | | the same | | the same |
| 2 | 98 | 0.512 | 0.512 | 0.648 | 0.668 |
| 2 | 100 | 0.512 | 0.512 | 0.644 | 0.654 |
| 1.5 | 20 | 3.3 | 3.3 | 6.6 | 7.8 |
| 1.5 | 100 | 0.76 | 0.82 | 1.3 | 1.8 |
| 1.25 | 5 | 29 | 37 | 53 | over 120 |
| 1.25 | 20 | 7.2 | 9.2 | 13 | 29 |
| 1.25 | 100 | 1.4 | 2.2 | 2.6 | 5.3 |
| 1.1 | 20 | 13 | 49 | 26 | over 120 |
| 1.1 | 100 | 2.7 | 9.7 | 5.2 | 36 |
| 1.1 | 1,000 | 1.0 | 1.8 | 1.8 | 3.2 |

- An evenly paced rise from 0.89 times a limit worth 100 to twice it is proved within 400 ms, where it was within 340.
- Many hosts of one subnet at 1.3 times their limits can now get their subnet blocked, since too few are proved by its deadline. At 1.5 times they do not.
- A hidden clock step of 99 ms can now cost a burst of one second its block at a worth of 100 to 110 too.

## What went wrong on the way

- **Slack counted as time.** A span of 6 s with a second of slack surely holds only 5 s of a flood, and was tested against 6 s of the limit. By calculation that delays a weak flood by more than its slack may. The mean slack of the span's packets is now taken off, in that test alone.
- **Hosts lost their benefit of the doubt.** Ten hosts with half of each flood in a flow cache no longer seemed on course for rules of their own, and `detect/host_floods_half_cached_block_subnet` got a subnet blocked in 4 of 5 runs. While the deadline is over a second away, the old test now decides that, and 4 of 4 runs were right.
- **The choice of classes still took 0.75 times for innocent.** It now takes the protected load. That mended two seeds in which a server's own TCP was taken, just after all collectors had restarted.
- **A later proof let the search for the onset invent a past.** With the real past lost, it called the flood's first second usual, and chose between two classes on even odds. The onset now stays at the start of the proving span there. With both changes, TCP is taken in 0 of 3,000 such runs, against 4 before.
