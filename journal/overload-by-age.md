# A replica goes by the age of its alarms

## The problem

Replicas with twice the load that their cores sustain blocked nearly every flood late, and missed some. A replica shed work in earnest only with under a third of a core. With whole cores it only queued, and deltas went on arriving until the sockets' buffers were full.

## The design

- **Lag** (`aggregator/src/waits.rs`). Each alarm has its sender's monotonic time. The quickest alarms of a connection are taken not to have waited. So a path's delay, a wrong clock and a collector that reads late are no lag, while a backlog in a socket is.
- **Late** (`overload.rs`). From 200 ms of lag, collectors tick every 100 ms, and the replica does its periodic work every 400 ms. It reads no rules, and refuses questions that need counting.
- **Deltas get the time that alarms leave** (`collector/src/pacing.rs`). The replica names one time up to which all collectors may send, which keeps copies in step. That time stands still when the replica is late, and speeds up to five seconds a second while it has time to spare. Deltas that have waited a minute are left to be resent.

The queue of questions, with its *starved* state and its ramp, is gone. The code is nevertheless longer, since the ration has stayed.

## Options

These ran on a machine with 32 AMD EPYC cores that ran nothing else, with no link-time optimisation, two or four side by side. Each entry is one run, and gives the late floods and the longest time in seconds. *Slow cores* is `stress/overloaded_replicas_detect_nothing`, with 42 to 64 floods in the overload. *Held* is `bench --preset carrier --scale 0.2 --seconds 60 --hold-aggregators 0.5`, with 204 floods. No run had a false block or a count out of bound.

| build | slow cores, 2 times | slow cores, 4 times | held, seed 1 | held, seed 3 |
| --- | --- | --- | --- | --- |
| 0.8.0 | 64, 12.6; 38, 9.2; 61, 14.0 and one missed | not run | 0, 1.9; 2, 3.3 | 4, 4.5; 30, 9.2; 42, 10.9; 18, 9.0 |
| lag by `read_at`, only while the inbox is never empty | 0, 1.4 | 36, and 2 missed | 61, 7.4 | 72, 21.4 |
| the same, and rows are divided if the lag still grows | 0, 1.4 | 32, and 6 missed | 16, 7.3 | 36, 19.1 |
| the same, and rows are divided at once | 2, 3.6 | 36, and 2 missed | not run | not run |
| lag by the sender's clock; divides, and [skips to the present](../experiments/skipping-to-the-present.patch) | 7, 3.8; 13, 4.6 | 3, 2 and 4 missed | 22, 7.7 | 37 to 46, in four runs |
| no skipping; divides if the lag grows, with no helper threads | 0, 2.1 | not run | 10, 7.7 | 50, 14.8 |
| the same, but at once | not run | not run | 0, 3.0 | 5, 4.2 |
| no skipping, and no division | 0, 2.9; 1, 3.3 | not run | not run | not run |
| **200 ms, a slower rise, and division only under a ration** | 0 in seven runs, at 1.7 to 2.8 | 37, and 4 missed | 0, 2.5; 0, 2.2 | 42, 14.4; 41, 11.4; 51, 11.1; 18, 6.7 |

The last row's changes were not timed one by one. Two of its seven runs, and three of the held ones with seed 3, had a build whose controllers asked for no counts. In one more round the host withheld a sixth of the processor time, and held replicas had 1 to 91 late floods.

**Processor time still decides one thing.** Dividing the rows helps a rationed replica only if it begins at once, and it delays blocks on whole cores. Lag cannot tell the two apart in time. So `ration.rs` remains, and held replicas do about as well as before. Seed 3 has a carpet in the hold, which neither version bears.

**Skipping lost.** It made blocks later at twice the load, probably since a break in the alarms takes a flood's past away. At four times the lag still passed 5 s. The likely reason is that the connections' thread alone has more than it can read, but that was not profiled. The next thing to try is to send less, above all fewer clues.

## Wrong guesses

- That a replica which lags has a full inbox. The backlog can lie in the sockets, so the first build seldom finished a trial.
- That the age of `read_at` would do. It includes an overloaded collector's own lag.

## What it costs

An alarm has up to five more bytes. Windows come later under overload: with held replicas, about 30 of 51 were complete in time, against 40 to 47, and the rest completed afterwards. On slow cores, 33 to 40 of 43 were complete in the end, against 29 to 35. Deltas had caught up 6 to 16 s after the overload, so ten seconds is not always met.

In two storms on 50,000 victims, 12 and 6 of 37 windows did not complete. The routers fell up to a second behind in both. A later run, in which they kept within 123 ms, had all 37. The cause is unproved.
