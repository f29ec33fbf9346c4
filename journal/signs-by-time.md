# Counting signs by the time of their traffic

## The problem

The [thinned alarm lane](alarm-lane.md) broke F1 on a busy shard. Its leaky buckets went by arrival, and a backfill reached two seconds. So a burst whose parts came from
exporters that were seconds apart never overflowed a bucket, and its first part was gone by the time of its last. A new test sends 198 bursts of 1.5 times the limit, each in five parts over
eight seconds. On 8cfeb71 none was blocked. A burst on top of a long flow that is exported eight seconds later was missed too. Three devices had been added to narrow the gap: a gain on small
networks, a flag for slow exporters, and separate buckets for backlogs.

## The options

| option | verdict |
| --- | --- |
| Send everything, on dense rings. | Not built. It is 0.6 sums a record, and at 0.3.0's 3.9 bytes those alone use up the four bytes that both lanes have. Through the existing logs it ran at 0.47 M records a CPU-second against 0.79. |
| A ring of quarter seconds for each hashed target. | Not built. By calculation it is 8 MiB a replica on the tidy load, and a miss to memory for each sign. |
| **A count-min table of bytes for each quarter second.** | Chosen. The tables in use fit the second-level cache, lateness makes no difference, and the three devices go. |

A collector works out each sign's weight, so a replica needs no look-up of the row until something is warm. Collectors keep their records for 11 s, or as long as signs have lately come late,
in 12 bytes each. That is 15 to 25 MiB at the carrier's rate, where two seconds took 11 MiB. All 198 bursts are now blocked, also when the first part is itself 20 s late.

## What each change did

The benchmark rows are single runs on 32 cores, of `--preset tidy --seconds 16 --seed 202` and `--preset carrier --scale 0.5 --seconds 30 --seed 201`. Signs, sums and bytes are for each record.

| change | load | signs | sums | alarm bytes | p99 to block |
| --- | --- | --- | --- | --- | --- |
| before, from [the first design](alarm-lane.md) | half; tidy | 0.19; 0.40 | 0.02; 0.03 | 1.9; 3.7 | 604; 582 ms |
| three quarters at 0.8 times the limit, 85 to 256 signs to a limit (0348428) | half; tidy | 0.19; 0.39 | 0.07; 0.37 | 2.5; 7.7 | 635 ms; **896 of 1,000 missed** |
| four quarters at 0.855, 128 to 640 signs (a811212) | half; tidy | 0.34; 0.56 | 0.02; 0.02 | 2.95; 4.5 | 642; 584 ms |
| one sign for all of a host's targets, and five bytes for a plain one (9acd410) | half; tidy | 0.23; 0.47 | 0.02; 0.03 | 2.1; 3.6 | 639; 545 ms |

Instructions are by callgrind, for each record of `cargo run --release -p floodwall-alarm --example steady`, in the collector and one replica together.

| change | instructions |
| --- | --- |
| as first written, with the second row's signs | 832 |
| a row's chances inside its 16-byte route, and one sign for all targets | 742 |
| records in integers, chances in one vector, and no reversed `zip` of arrays, which alone had compiled to about 100 | 579 |
| a short path for a flow that lasts no time | 552 |

On the tidy load the forwarder's `sift` went from 28% of a collector's 700 ns to 13% of 560 ns with the first of these. Its limits had been behind two pointers for each row, and
20,000 rows had limits of their own.

## A storm

The black-box checker found that 10,000 victims a shard, at twice a limit of 100, swamp the replicas: floods were missed, and others were 30 s late. `--example storm` plays that with no sockets.
With 5,000 of them ruled, on a busy machine, the first second cost a replica 2.0 to 2.8 s of processor time and each later one 0.5 to 1.3 s.

- **Fewer look-ups and a small combining cache gained nothing there** in the replica, and about a fifth in the collectors. Each sum is appended to its target's log, the logs are 700 MB by calculation, and so each sum misses
  to memory whatever else it does. The change stayed because a backfill now goes in one run for each exporter.
- **So a replica that is behind sheds.** When an alarm is over 250 ms old, it does not log what a proved flood's rule covers, and its readings say that they lack something, which holds the rules.
  Past 500 ms it counts only the signs of half of each second (the first 375 ms found few of the benchmark's floods). A lasting flood is then found up to a second later, and a burst can be missed by that replica.

The first second is not mended. It is about 200 µs for each victim, half of it for the backfill.

## Wrong guesses

- **That fixed quarters are as good as a leaky bucket.** A bucket fits itself to the burst. Three whole quarters hold only three quarters of it, so for the same five standard deviations they must fire at 0.8 times the limit with
  far more noise. Busy hosts at 0.65 times were watched again and again, and their backfills swamped the tidy load. Four quarters and a third more signs restore the margin.
- **That ten seconds is all that is owed.** An existing test has half of a burst 15 s late, which is the usual inactive timeout. So the time that records are kept follows the exporters.
- **That the timing on a development machine carries over.** There the forwarder took 69 ns a record, and on the benchmark's older processor, among 80 processes, about 270.
- **That the first profiles were sound.** The script took seconds to find the nodes, and so profiled the end of the run and the idle time after it.

## Later changes, whose own gains were not measured

- **Fewer requests for watches.** All three replicas woke every collector for each new target. The first now leaves 40 ms between requests, and the others 120 and 200.
- **Readings in five parts.** One second's readings for 250 rules held a replica's thread for 20 ms at the median, on a busy machine.
- **More shedding.** A replica that is behind also skips what a wide flood's rule covers, and waits eight times as long between looks. In one run each on a busy machine, at a quarter of the carrier with the
  aggregators held to half, p99 went from 10.3 to 8.9 s. At the whole carrier it is 10 s, so the goal of 3 s is missed. At a quarter the ration is about 0.05 of a core, and taking in alarms and judging new floods fill it.

## Compiler settings that were left alone

The tidy load ran twice on each build of 30e8f98, in turn. The differences are inside the noise, and one unit takes twice as long to build.

| build | M records a CPU-second |
| --- | --- |
| as released | 1.43, 1.62 |
| one code generation unit | 1.57, 1.56 |
| the same for x86-64-v3 | 1.56, 1.66 |
