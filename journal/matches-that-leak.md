# Matches that leak

## The problem

[The final seeds](final-seeds-0.6.0.md) showed three faults of automatic matches: a mixed flood that is never stopped, new matches that let a stopped flood through, and a mimic that is stopped late.
Four rules were tried against them on 0901a986. **None is in the product,** since each broke another promise, and all three faults are still open.

## Why a mixed flood is never stopped

The first guess was that the follower does not take a real leak for urgent. The faults in the seeds point elsewhere. Four more seeds of this kind have been found, and in all five a collector is away or has just restarted.

| seed | the flood begins | the collector |
| --- | --- | --- |
| 5000500740 | 32.3 | is paused from 23.4 to 97.8 |
| 5000520111 | 55.7 | is cut off from 55.8 to 108.2, and the flood passes for all its 55 s |
| 5000520428 | 75.4 | is down from 50.0 to 86.4 |
| 5000520616 | 19.6 | is down from 12.7 to 23.8 |
| 5000520289 | 63.6 | restarted at 61.5 on an old disk |

A replica then sees only a part of the flood, and fits its matches as if that were all. What they leave is under the limit in the export that arrives, and over it on the wire. That is inferred, and the last option below bears it out for the first three seeds.

## The options

Each ran on the same 16 failing seeds: those five, 500870, 1000500689, 2000500722, 3000501169, 5000500029, 5000500284, 5000500487, 5000500904, 5000501131, 5000501181 and 5000520626.
Any change can shift a seed, so a pass is weak evidence. No option ran on new seeds.

| option | still fail | what it breaks |
| --- | --- | --- |
| [Every choice must surely stop the flood](../experiments/sure-matches.patch), with `X=BCD`. | 6 | A first choice has too few samples for such a proof. One first filter dropped 85% of a service for 0.5 s, and 1,037 of a storm's 1,500 rules began coarse, against 54 with the next option. Five tests fail. |
| The same for every choice but the first, with `X=ACD`. | 10 | A vector that comes back cost a DNS server 55% of its packets, where none will do. Three tests fail. |
| [A replacement counts a hidden sample for each end of a fitted range](../experiments/fitted-ends-doubted.patch), and three standard errors. | 13 | A mimic that leaves its target at 0.75 times the limit got the service's ACKs dropped. That one test fails. |
| [A silent collector uses up its share of each limit.](../experiments/limits-in-sight.patch) | 13 | It stops the first three floods above, and the fourth 50 ms late. But in seed 2000500722 the rule then matches a protocol that carries none of its flood. The tests were not run. |

The first three also leave room for what other classes carry now, where that is more than usual. The first two also treat a lesser leak as urgent if cheap matches leave the limit, and widen a replacement's margin. Those parts were not measured alone.

## What is left to try

- The last option also lowers the limits by which further vectors are found, which is the likely reason for its wrong protocol. It should lower them only where matches are chosen and leaks are judged. It must also leave out a collector whose routers export to a second one.
- The first option mends all four seeds of late mimics and second vectors. The tests that it fails have floods of one length, so the proof might be asked only of matches with a fitted range.
- No margin mends 500870 or 1000500689, where a match on SYNs becomes ranges of source ports. A bound assumes independent samples, and those may not be.
- No option touches 5000500284. `Matching::holds` compares generations and not selectors, so an edge probably gives up its provisional filter for a committed rival that hits less.
