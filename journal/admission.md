# Admitting watches

## The problem

With 20,000 victims on one shard, other customers' floods took up to 10.9 s to block. [The first attempt](replicas-under-load.md) watched every warm target at once,
fell behind, and then dropped at the replica what it had already decoded. The goals are 1 s for other customers and 3 s for the victims.
[The manual](performance-0.6.0.md#overload) has the last figures.

The runs here are single ones of `floodwall bench` on a quiet machine with 32 cores, with the crowd cut to 26 s and the storm to 30 s. So their floods end sooner than in the presets,
and more are missed. Several changes went into each, and no change was timed by itself.

## The roofline

A trace of one replica's main thread, by the second, gave these costs. The first guesses had been 15 ns for a sign and 150 ns for a sum.

| item | cost on that thread | the crowd offers, a second | cores |
| --- | --- | --- | --- |
| a sign of a warm host | 190 ns, and 800 ns in a storm of heavy records | 4 M, since at a worth of 100 each record is one | 0.8 |
| a sum, filed alarm by alarm | 600 ns | 4 M | 2.4 |
| a sum or a total, filed in batches by twelve threads | 190 ns | 4 M sums; 640,000 totals, from 20,000 victims × 16 collectors × 2 | 0.8; 0.1 |

A proof needs about 130 sums, and 40 more come before the totals begin. So the crowd needs 3.4 M sums at the least, which is 0.65 s in batches. A victim that waits brings 200 more
for each second, so the time grows exponentially with the cost of a sum. Nothing holds unless the waiting victims' signs are nearly free.

## The design

| option | why not |
| --- | --- |
| sums that are added up over routers, by the quarter second | It gains a factor of three at 16 collectors and none at 60, by calculation. A sum with no router cannot be told from its copy. Not built. |
| a backfill of only the last second | It bounds a victim's cost, but leaves no past to choose its classes by. Not built. |
| a fixed rate of new watches | What suits one machine and one kind of record suits no other. Not built. |
| **credit that comes back with the collectors' answers** | Kept. |

Rows take turns by how many targets they have brought. While credit is scarce, the collectors send no descriptions of new targets, a proof turns its flood into totals
without waiting for the rule, alarms are filed together, and the signs of hosts that are known to be warm are passed over. Descriptions are made up afterwards, which the replica's own dropping could not do.
Replicas also take the rule set as changes, where they had gone through all of it four times for each.

| step | the crowd: other customers, median / longest (s); missed of 150 | 100,000 victims: covered |
| --- | --- | --- |
| credit, which also came back after a second, and was less by the targets left to judge | 2.9 / 11.5; 46 | 26,880 |
| neither of those, and alarms are filed together | 2.6 / 4.5; 0 | 99,932 |
| the signs of warm hosts are passed over | 1.5 / 4.4; 0 | |

After the third step, 50,000 victims were blocked within 4.1 s, and other customers within 0.81 s. In the crowd, 9,000 victims were proved in three seconds, and then a thousand a second, since each had
over a thousand sums by then. One credit's worth took two seconds to file. So the credit now shrinks with the sums that watches have lately brought.
That bounds the queue, but not a victim's cost. The next step is a backfill that stops a second after its target became warm. It needs the collectors to tell every replica of the hole that it leaves. [Excerpts](excerpts.md) came of that.

## What it costs

The whole `--preset crowd` ran in turn before and after, with seeds 1 to 3. Other work landed between the two builds. The host was busy in the first run after and in the first two before.

| | before | after |
| --- | --- | --- |
| other customers, median (s) | 3.1, 7.1, 3.0 | 1.5, 0.9, 1.0 |
| longest | 9.5, 14.0, 9.3 | 7.5, 2.0, 2.5 |
| late or missed, of 150 | 81, 121, 76 | 43, 0, 0 |
| victims, median (s) | 1.6, 1.6, 1.8 | 3.0, 2.0, 4.0 |
| longest | 9.2, 13.8, 8.4 | **34.0, 18.0, 28.4** |
| missed, of 20,000 | 0, 0, 0 | **2,732,** 0, 0 |
| windows complete in time, of 37 | 9, 5, 16 | 22, 33, 37 |

So the crowd's last victims are much worse off. A victim that is watched at once is proved from its first half second, where one that has waited brings all of its records since.
Admission was kept because it protects the other rows, and helps the victims too where each has few records. Neither design meets the goals.
In three runs of the whole `--preset storm`, the slowest victim took 3.9 to 4.1 s and the slowest other flood 0.7 to 1.3 s, where one run before had 12.8 and 11.0 s.
Three runs with 100,000 victims were cut off at 200 s with no result. Whether the cluster or the benchmark's own judging took that long is not known.

## Wrong guesses

- That credit needs a timeout. It forced 1,536 new watches a second on a replica that could take 700, and the lag grew to 7 s. Half of the collectors' answers now bring it back.
- That a backlog of judging should hold admission up. Warm subnets that never cross kept that backlog full, and no host was proved for eight seconds.
- That larger tables would make repeated signs cheap. They made each one a cache miss.
- That a table of signs is full at two signs a cell. A record of thirty samples weighs as much as thirty signs, so such a storm made other targets warm too.

## Replicas that are short of time

A rationed replica gave alarms up after 1.5 s, and with them the backfills that it had asked for. In a test with a lag that keeps reaching two seconds, that missed a lasting flood altogether.
The collectors now send rationed replicas the signs of only each second's first quarter, and no sum is given up for ten seconds.

That did not reach the goal: 90 of 204 floods were late, against 89, and the longest took 11.2 s against 15.6. A held replica has about 80 ms a second. Its connections take half of that, and before the hold
its main thread alone took 100 ms. The benchmark measures the ration when a fifth of the floods have begun. Deltas are still sent and decoded meanwhile, and holding them at the collectors is the next thing to try.

## Collectors that are short of time

Nothing was changed. A held collector reads at about 0.4 of real time. A flood that just misses one stretch waits for the next, and then for 0.55 s of it to be read, which comes to 3.1 s by calculation, and 2.9 s with the best period.
Receiving is a quarter of the profile, so dropping the skipped datagrams in the kernel would gain about a seventh. That would not bring 4.3 s down to 3, and was not built.

## Two reports that were not confirmed

**Blocks that were too wide under held replicas.** Giving alarms up also marked all earlier traffic as unknown, so a flood's classes were chosen with no past. That is the likely cause, and it was not shown:
a test with usual TCP under a UDP flood failed on the old design by a missed flood instead. It passes from twenty onsets on the new one, and none of four runs with held replicas had such a block.

**A replica that died.** Under the spray below, one, two and all three replicas were stopped for 39 to 45 s, four times in all. Each was alive and ready 15 s later. The benchmark fails if any node exits,
and none did in the seven runs of storms and crowds above or the two with held replicas, in which replicas were up to 9 s behind.

## A lasting spray

3,000 records a second over 60,000 subnets took a whole core at each replica. The row only raises an alert, so it never goes as totals, and its records have only an end, so each is spread over a minute.

| cause | now |
| --- | --- |
| Each record reached back before the last judgement, and had the row judged again, against no limit. | Where there is no limit, nothing asks for a look. |
| Renewing the alert went through 160 s for every host whose whole past came to a second's limit. | A host whose records cannot fill any one second is passed over. A dear alert is renewed every five seconds. |

A replica of a development build now takes 0.45 core there, on a busy machine. Its readings and renewals still go through the whole row. Two guesses came first, and neither helped this load: renewing a wide proof from its last three seconds, and judging a new target only from its recent traffic on. Both assume short records, and are kept for those.
A profile with symbols would have been quicker than either.

## A new vector under a blocked subnet

It took over a second, where the first flood took 0.3 s. The wait for narrower floods goes by how late the target's routers are, and took the old flood's totals, which collectors hold for half a second, for a late router's records.
