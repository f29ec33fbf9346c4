# A crowd whose victims all get narrow matches

## The problem

Since [every victim is described](borrowed-matches.md), `--preset crowd` had a median of 2.1 to 2.3 s and a p99 of 4.0 to 4.7 s. On the same machine 0.7.0 had 1.2 to 1.4 s and 2.3 to 2.5 s. Collectors took 31% more processor time.

## The causes

The example `crowd_costs` now commits rules and counts descriptions. It and `perf` on real processes showed two causes.

**A replica's one thread did all the work on specimens.** The crowd brings about 650,000 descriptions, since each of 16 collectors describes each victim. In a starved run of 5,000 victims, filing descriptions took 28% of that thread, and first choices 16%. A victim whose proof took over a second was also described twice, so a slow replica got more work.

**Collectors fetched every fine rule from memory.** A coarse rule answers from its table's entry, but a fine one points to its fingerprint, which points to its matches. With 20,000 of each, marking records took 16.7 of the example's 43 s. Describing, which had been the only suspect, took 7.

## The changes

The figures are the example's, in single runs on one core of a busy machine. They vary by about a quarter.

| change | before | after |
| --- | --- | --- |
| Equal rules share one ruling, so borrowed matches stay in the cache. | 16.7 s of marking | 3.6 s |
| Specimens that a rule hits are thinned before anything is looked up. | 7.0 s of describing | 2.7 s |
| Descriptions are filed by target, on the crew. | about 1.0 s of the replica's thread | about 0.3 s |
| A storm's proofs are answered side by side, on the crew. | 0.7 s of that thread | under 0.1 s |
| A host that its excerpt has proved is not described again. | not timed | |
| Floods that are stopped get no looks while others wait for proofs. | not timed | |
| A collector searches a list of its specimens' hosts, behind a Bloom filter. | 1.2 to 1.4 s | 1.8 s with the list alone, and not timed with the filter |

A first form copied each description into a queue, and gave the crew only the reading of specimens. The copying then took 11% of the thread and borrowing 7%, and it gained little on real processes. The queue now shares the alarm's own memory.

## Measured

Each row is alternating runs on one machine with 32 cores. The machines differed, so only a row's own figures can be compared. Times are the medians of the runs, in seconds.

| build | runs of each | p50 | 0.7.0's | p99 | 0.7.0's | collectors' cores | 0.7.0's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 3 | 2.30 | 1.28 | 4.44 | 2.36 | 31% more | |
| the first form | 3 | 2.35 | 1.45 | 4.70 | 2.91 | 5.16 | 4.53 |
| **now**, with all other changes up to 6e2cb3b0 | 4 | 1.66 | 1.67 | 3.70 | 3.04 | 4.80 | 4.49 |

[The manual](performance-0.6.0.md#a-build-on-the-way-to-080-against-070) has every run of the last row. Another comparison was void, since its host withheld a fifth of the processor time. Its trials of twice the credit, and of no descriptions for excerpts, therefore showed nothing.

## What remains

The median is 0.7.0's again, but the last victims are 0.7 s later, and 10 to 19% of all take over 3 s. On that machine 0.7.0 had up to 12%.

The tail has not been traced. Once the first victims have rules, the replica's thread also takes in those rules and their specimens, while the last victims still wait. That was about a tenth of its time in the first form. The work that 0.7.0 had too is larger: signs took 15 to 20%, filing sums 14%, clues to dual export 5%, and serialising each alarm again for a metric 3%.

The measured build also looks for a wider rule around each victim, with 32 searches among all rules, at every turn. That grows as the storm is blocked, and has not been timed.

Going back to whole protocols beyond some number of victims would give 0.7.0's times. It was not chosen, since behind hidden drops those victims lose their services for the whole attack.
