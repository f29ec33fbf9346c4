# Blocking on half of the processor time

## The problem

With replicas or collectors held to half of their processor time for 20 s, every flood from a worth of 100 should be blocked within 3 s. Held collectors took up to 8.3 s and held replicas up to 13.3 s.
[The manual](performance-0.6.0.md#overload) has the last figures. The runs here are `experiments/holds.py` on a quiet machine with 32 cores, three or four side by side. Several changes went into each step, and none was timed by itself.

Four of six runs also had another wrong answer, of two kinds:

| wrong answer | cause | now |
| --- | --- | --- |
| A blocked flood changed, and got through for 3.2 to 5.3 s. | It waits as a new flood does. | It goes with that delay. |
| A new filter let a blocked flood through, once. | A choice of matches that had been put off went by the specimens of the flood's first second. The flood may have changed since. This was read in the code, and the run was not traced. | While anything is shed, matches are only added. The choice that was put off asks for a new description, and goes by its last two seconds. |

## Collectors

By a profile, receiving is 15% of a collector's time, decoding and clocks 24%, samples and prints 9%, the alarm lane 27% and counting 13%. So the alarm lane and what it needs take three quarters, and no shedding of detail fits it into a half.

| option | why not |
| --- | --- |
| Drop the records of blocked floods early. | Each must still be matched against its rule, or a new vector beside it goes unseen. That leaves a gain of about 6%. Not built. |
| Read the watched targets all the time, and the rest in stretches. | Receiving and decoding everything leaves a stretch of a quarter second, and less on any other mix. Not built. |
| **Shorter periods, a closed socket, and choices that know of the holes** | Kept. |

A flood that just misses a stretch waits for the period, and then for 0.55 s of it to be read. Receiving the skipped datagrams took 30% of the ration, so the socket's queue is now shrunk to nothing once it holds all that can be read.
By calculation that raises the speed from 0.47 of real time to 0.57, at which a period of 1.5 s is enough.

The slowest floods had another cause. Each hole passed for a lost alarm, after which a flood has no past to be compared with. So its choice of classes waited for up to 2.3 s, and then took only some of a mix's five protocols.
An alarm now says how much was skipped, and the choice sees the stretches as one unbroken time.

| step | longest time to block, by seed (s) |
| --- | --- |
| before | 8.3, 4.4, 4.6 |
| all of the above | 2.7, 2.5, 2.3, 2.8, 2.6, 2.6 |
| the socket also stays closed while a hole's queue is received | 3.07, 2.4, 2.7 |
| the same, in the last build | 3.9, 2.4, 2.3 |

The flood of 3.9 s was proved after 1.2 s, so its first filter probably fell short, and the next had to wait for another stretch. It was not traced.
The second step mends what a model showed: a collector at an eighth of its speed did nothing but receive datagrams that it had given up. Other changes to the collector landed with it.
A first version also took a hole for no loss to a subnet with no earlier traffic. A test then got a rule for the subnet where fourteen of its hosts were flooded.

## Replicas

**The benchmark's ration is not half of what a replica needs.** It is half of the use in seconds 16 to 20, which was 194 to 354 ms a second. With no hold, the same seeds take 349 to 439 in seconds 22 to 40, since most floods and the carpet begin later.
So the held replicas had 27 to 42% of their need. Collectors had 48%. The hold has not been changed.

| option | why not |
| --- | --- |
| Collectors hold their deltas back. | Deltas are about an eighth of a held replica's time. It would also take the collectors for silent, on which windows and minutes depend. Not built. |
| Collectors send nothing that a rule hits. | Totals make that cheap already. What is dear is new floods and innocent watches. Not built. |
| A replica spins for a moment, to see whether its ration has ended. | A ration that is enough looks the same, and would never end. Not built. |
| **Each row has one replica that answers for it, and rationed replicas leave the rest** | Kept. It is the only one that gains a factor. |

| step | floods during the hold, median / longest (s), seeds 1 to 3 |
| --- | --- |
| before | 8.8 / 13.3, 2.4 / 4.2, 3.8 / 5.7 |
| replicas pass over their siblings' sums, and take all signs and descriptions again | 9.9 / 14.6, 2.3 / 5.2, 3.7 / 6.3 |
| proofs in haste, short polls, and siblings are trusted while they are connected | 9.3 / 13.8, 1.0 / 5.2, 4.6 / 7.6 |
| the collectors take the siblings' rows out, and old alarms make a replica behind | 4.9 / 11.7, 0.7 / 3.7, 0.9 / 4.8 |
| half of the signs, no questions while rationed, and the collectors are told at once | 3.7 / 10.4, 0.8 / 4.4, 0.8 / 3.5 |
| the same with about half of the real need | 0.8 / 5.0, 0.7 / 3.3, 0.7 / 2.1 |

**So the goal is not met.** Late floods fell from 103, 44 and 84 to 59, 8 and 7, and every flood that began after the hold was blocked within 1.4 s. The slowest that are left are of two kinds:

- They begin in the hold's first two seconds. A replica takes about a second to find that it is rationed, and then has the answers that it has begun and a backlog of whole alarms. A quicker test would also fire on a busy machine.
- They begin just after the carpet, which seed 1 has within the hold. It takes tens of thousands of sums to prove, and one judgement reads them all. Sums by subnet for a wide watch would be the next step.

**Old alarms no longer make a replica behind.** That test fired on a machine that was merely busy, so replicas with no traffic refused every question. `restore_deletes_minutes_by_old_retention` got only 503s with it, and none without it, side by side.
It is kept as [a patch](../experiments/behind-by-old-alarms.patch). The table's last three steps had it. Without it, the three seeds took 4.7 / 10.9, 0.8 / 4.5 and 0.9 / 3.2 s, so it had gained nearly nothing. Held collectors then took up to 2.8, 2.4 and 2.6 s.

The checker's `overload` ran once, on the step before the last and on a busy machine. One flood of two seconds was missed, and several were late.

New floods had been getting whole protocols meanwhile. With descriptions again, the mean collateral of a run fell from between 12 and 16% to between 1 and 3%.

## Wrong guesses

- That sums were the cost. A profile of a replica that had fallen behind had 40% in the test of chance. It renewed proofs whose rules were waiting in its own inbox, and one poll took seconds.
- That a sibling's beats show whether it runs. They wait in the same inbox, so a replica that fell behind took all rows back.
- That a replica with an empty inbox has time to spare. Its connections have 40% of the work, so a backlog can lie in the sockets.

## Three reports that were not confirmed

**Blocks that were too wide under held replicas.** No run on this page had one.

**A replica that restarted or died, and a controller with no connection to two replicas.** `experiments/long_stops.py` ran twice under load, on a machine with a load of 60 to 80. It stopped one replica and then all three for 39 to 45 s, and let all three run for only a millisecond at a time for 40 s.
It did the same to one controller and then to all, with stops of up to 4 s. Ten seconds after each of the ten faults, every node was alive and had as many peers as before.

## Thinning in place of stretches: a first try

Collectors were made to thin whole datagrams by a hash, and to weigh the rest up. It lost, and is not in the product.
The runs are `bench --scale 0.2 --seconds 60 --hold-collectors 0.5`, three side by side on 32 cores. Each cell has the time to block at p99, and the floods that were late. Neither made a false block.

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| stretches | 3.6 s, 4 | 2.5 s, 0 | 6.3 s, 21 |
| thinning | 5.4 s, 16 | 5.3 s, 16 | 4.9 s, 24 |

Half of the time bought only a fifth of the datagrams. Heavier samples make cold hosts seem warm, and answering those watches took 19% of a collector. Keeping account of the samples that were drawn together took 8%.
A record of about three packets is also kept or lost whole, so thinning to one in k multiplies the variance by 1 + 3(k − 1), and not by k.
[A second try](../experiments/thinned-datagrams.patch) caps what one sample adds to a sign, and thins least the routers whose records are heavy. It has not been measured.
