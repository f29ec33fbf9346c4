# Detecting while a replica is overloaded

## The problem

0.5.0 took 10 s to block under dual export at a fifth of the carrier, up to 19 s beside 20,000 victims, and up to 25 s with half of its processor time.
In each case most of a replica's work was for floods that it had proved already.

## What was changed

| change | how it shows |
| --- | --- |
| How each feed stands to the others is kept in a table, where every reading of a log had searched two trees for each feed. | The choice between copies was 18% of a replica's profile under dual export, and is 5 to 6%. It is still one pass over the log. |
| Targets with no proof get three turns in four, a log is not folded while its judgement is overdue, and a short log is read once and not three times. | A test storm of 4,096 victims, with one poll in 400 ms, is blocked whole. It still failed with only the first two. |
| With over 2,000 unanswered proofs, those floods go as totals until their proofs are stale. | In a test, 4,094 such floods send under 3% of their sums. |
| A replica that has been behind asks for totals of blocked carpets, and of all blocked floods under dual export. Their readings are lower bounds meanwhile. | In a test, they then send no sums, and a new vector and a new host flood inside them are still found. |
| A replica that is ten seconds behind gives up all but the last three. | A test. |
| A skipped second asks for no more readings while the replica is behind. | That was a tenth of its profile in a storm of 50,000. |

## What was not shown

No run on real processes met its target. All were on a machine with a load of 80 to 230 on 32 cores, where the routers fell behind and a replica got a sixth to a half of a core.

| run | blocks, median and longest | missed |
| --- | --- | --- |
| dual export at a fifth of the carrier, before muting, twice | 13 and 26 s; 16 and 25 s | 29 and 90 of 204 |
| the same with muting, at 0.18 of a core for each replica | 17 and 25 s | 82 of 204 |
| 50,000 victims, at 0.28 of a core | 0.6 and 11 s for other floods | 48 of 100, and 27,000 victims |

## Options that were not built

- **Exact totals under dual export,** from only the copy that counts. Three replicas and a paused collector must then agree on each handover, or a flood counts twice or not at all.
- **Totals that count each copy by half.** A copy that loses most of its records would halve a flood, and end its rule early.
- **Counting a piece only while its copy leads.** A slow copy then fills a lossy one's holes at the wrong times, which can double a second.
- **Judging on several threads.** Readings call into the detector between polls, so it would need a fork and a join in each poll. A replica still detects on one core.
- **Bounding a collector's socket by age.** Receiving is about a third of its cost, so at half of its time it could decode under 40% of its datagrams. Whole stretches that any two seconds
  contain need 43%. It would miss floods that are now only late.
