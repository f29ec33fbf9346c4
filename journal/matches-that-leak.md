# Matches that leak

## The problem

[The final seeds](final-seeds-0.6.0.md) showed three faults of automatic matches: a mixed flood that is never stopped, new matches that let a stopped flood through, and a mimic that is stopped late.
Four rules were tried against them on 0901a986. None of those is in the product, since each broke another promise. [The rules in use](#the-rules-in-use) came later.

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

## The rules in use

The simulator's checks were first made strict again. They had allowed 1.1 times the limit at a low worth, only the visible part of a flood after a move, and a relapse for a shape under a second old.

1. **An answer to a leak only adds.** A full rule makes room by joining two matches into one that holds both.
2. **A match is narrowed only while its traffic is in the export,** and not if its newest samples are a flood that the new matches miss. If the collectors have stopped sending what the rule hits, a new description is asked for.
3. **A choice is checked after 650 ms.** If what passes has risen and is not surely under the limit, it is widened until it surely is. Being sure counts one unseen sample for each end of a new range.
4. **A rise in what passes is taken to be as large where nothing has arrived,** at silent collectors and late routers. What has not risen is not scaled, so a dead collector alone costs a busy service nothing. The limits stay as they are, so no wrong vector is found.
5. **An edge keeps the selectors that a commit overlooks,** and the leader adopts them.

Of 21 seeds that had shown these faults, 11 failed the strict checks before, and none does now. `table_of_drawn_pairs` plays 240 random pairs of a service and a flood for each column. Its cells give the floods that were late, and the mean collateral. About a fifth of the floods are mimics, which is why that is high. The rows add up, since the rules were not measured alone.

| | worth 20 | worth 100 | drops hidden | one of three collectors away |
| --- | --- | --- | --- | --- |
| before | 9, 18.8% | 0, 19.4% | 0, 19.8% | 3 and a relapse, 16.0% |
| rules 1 to 4, without late routers or the ends of ranges | 4, 20.9% | 0, 19.5% | 0, 19.9% | 0, 18.3% |
| with those | 3, 21.4% | 0, 19.8% | 0, 19.9% | 0, 18.3% |

Two of the four late ones were second vectors at twice the limit, whose proof can take that long by chance.

### What failed on the way

- Making every second choice sure mended no more floods, and cost half a point at a worth of 20. Counting unseen samples in first choices too mended at most two, and cost up to 1.5 points at a worth of 100.
- The check at first took a hint of a rise for enough beside any match. In a storm of 1,500 floods of one length, at a worth of 20, that made eight rules coarse. Beside single values the rise must now be plain.
- Rule 1 cost a mimic at three quarters of the limit its service's ACKs, as [an earlier attempt](surely-stopped.md#two-attempts-that-are-not-in-the-product) had. One lucky second, nine seconds after the choice, passed for a lasting leak. A lasting leak must now fill half of the time since the choice, or three seconds.
- Rule 2 left 24 of that storm's rules coarse, where 15 are allowed, because their last try came after the flood had ended. Coarse rules now go before other refinements, and their last try comes at 1.8 s.
- A union of all replicas' choices was not tried. Three choices that differ a little would fill a rule at once.

### What it costs, and what remains

Behind routers that do not export their drops, a rule that began coarse now stays so. The limit comes before the service there.

A flood that changes between its last samples and a narrowing still passes until it is followed. Only never narrowing would prevent that, and every rule of a storm would then keep its whole protocols.

## Storms

An independent, model-run test flooded 1,000 to 1,500 hosts at once, each with a QUIC service. Every flood was stopped. These services were still dropped 15 s later, in single runs on a busy machine.

| drops | hosts | narrowed only in sight of the flood | before that rule |
| --- | --- | --- | --- |
| exported | 1,000; 1,200; 1,200 | 43; 0; 44 | 0; 0; 0 |
| hidden | 1,000; 1,000; 1,500; 1,500 | 30; 172; 1,434; 571 | 53; 50; 475; 290 |

The two programs differed in more than that rule, and the cause with exported drops was not traced. The rule stays, since narrowing without it let stopped floods through.
