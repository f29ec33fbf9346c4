# Choosing the protocols of a mixed flood

## The problem

A flood of five protocols is proved on its total, when each protocol has shown only a fifth of the samples. At a worth of 20
that is five to eleven samples each. A first filter that misses some leaves a remainder that must be proved by itself, which took
18 s for 1.2 times the limit. A lower bar takes an innocent protocol on three or four lucky samples.

The first answer tested each protocol by itself, with three pairs of bars that were tuned on failing simulator seeds. It took an innocent protocol
in 11 of 12,000 test floods, down from 41, and a soak still had 2 narrow first filters in 300. Nobody had measured it with a part of the past unknown. There it was far worse, as the table shows.

## The rule

1. **Like is compared with like.** Each collector's traffic is compared with its own past, as far back as that is known, up to 4 s. After a break,
   that is from each router's first record. A class's usual rate is its busiest half second, so a hole in the export makes no rise.
2. **The evidence is pooled.** Classes are ranked, and the first is taken while those that are left may be over the limit and *together* reach a log-likelihood
   ratio of 13, by their rises or by their excess. Three classes with 9 each are plain together. An innocent one is taken only if it outranks all of them.
3. **A class that had no traffic is trusted on little evidence.** For any other, evidence counts little until it is plain. With no evidence the heaviest goes first,
   but plain TCP ranks at a fifth of its weight and plain UDP at half.
4. **A choice in doubt waits,** 750 ms at most. That is when a class was taken on a guess, or the remainder seems to be a flood. The wait delays a partial
   filter, and seldom the one that stops the flood. After a guess the remainder needs only 4, since the guess risks more than that, and a class other than TCP or UDP
   needs only a remainder over the limit.
5. **The choice stays open** for 8 s, from the same onset. A class that had begun to rise is added once that is plain.

## Old and new

The ignored test `table` plays twelve cases, of five protocols or one over a host's own TCP or UDP, all sampled at random. None, two, four or all of six collectors come back from a restart
within a second of the onset. Each row is six cases of 1,000 floods, on seeds that were not used in the design. Both rules had the backfill of 4 s.

| restarted | worth | an innocent protocol taken | first filter too narrow | not stopped in 3 s |
| --- | --- | --- | --- | --- |
| 0 | 20 | 7 → 0 | 2,335 → 345 | 43 → 19 |
| 0 | 100 | 9 → 0 | 31 → 0 | 8 → 0 |
| 2 | 20 | 800 → 1 | 4,795 → 771 | 2,998 → 80 |
| 2 | 100 | 236 → 0 | 559 → 1 | 236 → 0 |
| 4 | 20 | 1,150 → 3 | 5,006 → 3,221 | 3,694 → 1,224 |
| 4 | 100 | 1,537 → 1 | 3,948 → 281 | 1,251 → 1 |
| 6 | 20 | 1,151 → 20 | 5,012 → 1,180 | 3,728 → 303 |
| 6 | 100 | 1,498 → 16 | 3,851 → 295 | 1,485 → 15 |

With no restart and a worth of 100, the median and the 99th percentile of the time to stop a flood are no later in any case. At a worth of 20, five protocols at six times the limit are stopped
in 360 ms at the median by both, and in 800 against 740 at the 99th percentile.

## What each change gained

These are from the runs of the design, of 500 or 1,000 floods a case.

| change | case | before | after |
| --- | --- | --- | --- |
| pooled evidence | narrow first filters at a worth of 20 | 21% | 3% |
| each collector's own past, and TCP ranked last | innocent TCP at 0.5, four collectors restarted, worth 100 | 64% | 0.6% |
| waiting, and the lower bar after a guess | narrow first filters with all restarted, worth 100 | 58% | 1.4% |
| a backfill of 4 s, not 2 | narrow first filters with four restarted, worth 100 | 31% | 0.4% |

## Wrong guesses

- A ratio of 10 for the remainder looked safe at one in 30,000 floods. The third seed of a new test reached it. The ratio is the best of many spans and ends.
- Looking again seemed free. But each look gave a steady protocol new short spans to be lucky in. The onset is now estimated once, from the total.
- Ranking by evidence alone took a busy TCP in 8 of 3,000 floods. Its lucky burst is what brings the proof forward, so it is not as rare at that moment as at any other.
- Searching further back for the onset found the start of the host's own traffic, in 14 of 1,000. Asking that the span prove the flood as well as any did not mend that, and lost the onsets that missing
  collectors had hidden. The search now goes further back only after a break.
- A restarted collector's first alarm seemed to start its known past. Its routers can be heard later, and the export can have holes (seed 2006000618).
- An unbroken run of alarms seemed to mean an unbroken past. A collector that is held up loses seconds to its socket, which shows only as a jump in its time of reading (seed 2009100067).

## What is left

With no known past, a steady protocol and one of the flood at the same rate send the same bytes, and P1 still asks for a block. The rule then guesses, and the last rows of the table are its price.
At a worth of 20, a remainder of 1.2 times the limit cannot be told from an innocent 0.75 in 3 s, so some of those floods are stopped later.
