# Detecting under overload

## The problem

0.5.0 took 10 s to block under dual export at a fifth of the carrier, up to 19 s beside 20,000 victims, and up to 25 s with half of its processor time.
The goals were dual export within 50 ms of single export, a bystander within 1 s and a storm's victims within 3 s, and 3 s for nodes that are held to half.
**Dual export no longer overloads a shard. None of those goals is met in every run.** [The manual](performance-0.6.0.md#overload) has the last figures, and [admitting watches](admission.md) says what came next.

Unless they say otherwise, the runs here are single ones of `floodwall bench` on a quiet machine with 32 cores, with times to block as median / longest.
Other work landed between them, and several changes often went into one, so they show what failed and not small gains.

## A first round, from reading profiles

| change | how it shows |
| --- | --- |
| How each feed stands to the others is kept in a table, where every reading of a log had searched two trees for each feed. | The choice between copies fell from 18% of a replica's profile to 5 or 6%. |
| Targets with no proof get three turns in four, a log is not folded while its judgement is overdue, and a short log is read once and not three times. | A test storm of 4,096 victims, with one poll in 400 ms, is blocked whole. |
| With over 2,000 unanswered proofs, those floods go as totals until their proofs are stale. | In a test, 4,094 such floods send under 3% of their sums. |
| A replica that has been behind asks for totals of blocked carpets, and at first also of all blocked floods under dual export. Their readings are lower bounds meanwhile. | A test. |
| A replica that is ten seconds behind gives up all but the last three. | A test. |

These were tried only on a machine with a load of 80 to 230, where every run failed and the machine got the blame. On a quiet one they failed too:

| load | blocks (s) | wrong |
| --- | --- | --- |
| dual export, a fifth of the carrier | | 228 answers, and no window complete |
| dual export, half of the carrier | 18.5 / 26.7 | 324 of 503 missed |
| replicas held to half; floods meanwhile | 9.3 / 16.9 | 83 late |
| collectors held to half; floods meanwhile | 8.7 / 20.3 | 78 late |
| 50,000 victims; bystanders | 0.7 / 11.7 | 25 of 100 late, and victims up to 9.2 s |

## Dual export

The profile blamed the choice between copies, and that was a symptom. There were two causes. Signs name no router, so both copies counted, and every
host at half of its limit was watched. Those carry half of the carrier's records. Totals name none either, so blocked floods could not go as totals.

| option | why not |
| --- | --- |
| totals by router | With 400 routers there are as many totals as sums. Not built. |
| totals and signs that count by half | A copy that loses most of its records would halve a flood, and end its rule early. Not built. |
| totals for each pair of collectors, of which the greater counts | The two must agree on which routers a pair has, at every moment. Not built. |
| a second table for the second copy's signs | With two collectors, each table may hold half of a burst during a handover. Not built. |
| **one copy is *spare*, and replicas check that** | Kept. |

This had been rejected because three replicas and a paused collector would have to agree on each handover. They need not. A collector takes as spare what most
replicas say, and names it in each alarm. A replica knows from the clues when each feed's records were sent, so it sees any time that is in two totals or in none,
and mutes the totalled floods for that time. Spare signs still travel, and the last three seconds of them count as soon as the other copy fails. Both copies' sums still come.

| step | a fifth | half |
| --- | --- | --- |
| spare copies | 0.55 / 12.5, with 46 missed, while the routers fell behind | |
| a replica that is behind keeps its spares | 0.51 / 0.75 | 0.59 / 1.7, with a collector killed |
| automatic matches came | | 5.8 / 26, with 133 missed |
| spares are named from clues alone while deltas are held up | | 10.4 / 17, with 340 missed |
| a cold start's signs count by half, and a heavy flood's totals are asked for at once | 0.51 / 0.91 | 0.55 / 1.03 |

The first collapse fed itself: deltas wait behind alarms, a late parcel looks like a handover, and each handover doubled more signs.
The second began before any flood. Collectors release their first seconds before any copy can be known, 620 targets were watched for nothing, and the replicas
were 3 s behind when the victim with 40% of all records began. A trace of sums, spares and lag for each two seconds showed that, where profiles had not.

## Threads

| option | why not |
| --- | --- |
| a detector for each group of rows | A plan that adds a wide row would have to move logs between detectors, and signs would need a look-up each. Not built. |
| **batches that are shared out, with one owner of the state** | Kept. No result depends on the number of threads, so the simulator still replays. |

A judgement changes only its own track and reads only narrower ones, so targets of one prefix length are judged side by side. Folding, readings, attributions and
the filing of sums go the same way. Connections have their own thread, since a starved replica's steps took seconds and its peers dropped it as silent. No test shows that.

What stays on one thread is now the limit: signs, new watches, the walks of the whole rule set, descriptions, and about half of the cost of a sum.
A replica takes in 1.1 to 1.6 million sums a second, and the crowd offers four million until all three replicas have asked for totals.

| step | 50,000 victims: bystanders; victims | the crowd: bystanders; victims |
| --- | --- | --- |
| threads, and fewer descriptions of sources in a storm | 0.6 / 5.8; 2.7 / 8.7, beside two other runs | 0.8 / 6.4; 1.6 / 6.6 |
| automatic matches came | 49 of 100 missed | |
| the inbox gets twice the time that other work took, and reviews are paced | 53 missed | 63 of 150 missed |
| past 6,000 watched targets, new floods get whole classes | 2.2 / 8.2; 3.1 / 15.3 | The machine was disturbed. |
| a replica that is behind takes a host's rule on trust | 1.4 / 11.2; 3.2 / 14.8 | 2.8 / 10.9; 1.9 / 10.1 |

The storm's runs after the first were cut to 26 or 30 s, which puts all bystanders into the storm. So automatic matches still cost a storm much of what threads gained.
Collectors go on sending descriptions that the replica drops, and that is the next thing to remove. After it, watches should be admitted at the rate at which their sums can be filed,
rows with few warm targets first. Without that, one row's storm still takes another's share of the inbox.

## Collectors that are short of time

| option | why not |
| --- | --- |
| let the kernel drop | It drops all through each second, which halves a flood. That was the 20 s. |
| thin at random, and scale up | A crossing needs a sure lower bound, and a datagram's records are not independent. Not built. |
| **stop counting, and then read the start of every two seconds** | Kept. Periods go by true time, so all collectors read the same stretches. |

| step | floods during the hold (s) | late, of 204 |
| --- | --- | --- |
| skipping and no counting | 2.7 / 15.7 | 35 |
| the same without the lanes' threads | 2.3 / 11.1 | 14 |
| that, but still counting | 2.4 / 13.3 | 25 |
| no thread reads ahead while the process is rationed | 1.7 / 12.7 | 9 |
| the same, in a later build and a run of 60 s | 2.1 / 4.3 | 13 |

The thread that reads ahead had taken 55% of the ration. Receiving is still 44%, half of it for datagrams that are skipped. A socket filter that drops those on arrival
would lengthen each stretch by about a third, by calculation. Floods of five protocols are the slowest, probably since the gaps hide what a first rule leaves.

## Replicas that are short of time

The benchmark holds a replica to half of what it used before most floods began. That is about 0.05 core, or a fifth of what it needs during the hold.

| step | floods during the hold (s) | the alarms' lag (s) |
| --- | --- | --- |
| a part of the signs, longer ticks, and no idle threads | 6.0 / 9.6 | up to 7.4 |
| no readings, and one judgement in 200 ms | 5.9 / 10.5 | up to 6.7 |
| alarms are given up after 1.5 s | 3.7 / 10.2 | up to 1.9 |

The lag is now bounded, but the blocks are not. Giving alarms up loses their backfills, and a watch's round trip passes through the queue twice. The connections' thread takes 38% of the ration,
mostly to decode what is then dropped. The collectors should do that shedding.

## Records that meet late ones

A collector kept 48 MiB of records, which at a tier-1's surge is ten seconds, and under a common inactive timeout. Each alarm now says how late its records were, and the replicas
pass the worst of the last ten minutes to all collectors, which then keep up to 256 MiB. The first late records after ten prompt minutes can still find nothing, and raise an alert.

## Wrong guesses

- That a storm of 50,000 had been mended, at 0.56 / 1.2 s. `--seconds` spreads every group of floods over the run, so that storm took 24 s to begin.
- That the signs which a lagging replica has no time for could be dropped. After a pause of all three, that would lose bursts. They are put off.
- That one low reading of a thread's processor time means a ration. A pause gives one too.
- That a batch of 384 would always be worth sharing. With a quarter of its targets wide, no part of it was.
