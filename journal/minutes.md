# Agreeing on a saved minute

## The problem

A minute is saved when the same bytes are synced on two of three replicas, and must never change afterwards.
Replicas can hold different versions of it. Any replica may come back with an empty disk or an old copy, and
cannot tell.

## Options

| design | verdict |
| --- | --- |
| Each replica writes its own version; two equal hashes mean saved | Never saves a minute on which all three differ, and a wiped replica can pair up with the third on other bytes. |
| The controllers' Raft log names each minute's hash | Saving would need a leader as well as the shard's majority. |
| Single-decree Paxos among the replicas | Wrong as it stands, since it trusts an acceptor's disk. Chosen, with the changes below. |

Only the third was built. It is tested by random schedules of 400 steps: messages lost, repeated and reordered,
any replica restarting, and one disk returning to any state that it ever had. A schedule fails if two values are
chosen, or if none is once the network is sound. Each rule was then taken out in turn.

| agreement | failures in 1,000,000 schedules |
| --- | --- |
| as built | 0 |
| a restarted replica's promise counts like any other | 7,684 |
| an `Accept` is valid for any life of the replica, and any ballot not below its promise | 196 |
| a restarted replica's promise counts before the proposer knew of that life | 4 |
| rounds count from one, not from true time | 0, but a scripted schedule fails |

## Two bugs that the argument on paper missed

The first design had only the first two rules, and passed the 3,000 schedules that the test then ran.

- Seed 17,253: a replica cast a lone vote in round 3 and was wiped. All three had restarted, so they chose
  another value in round 2. Then the wiped disk was restored from its copy, and the old vote outranked the
  choice. Letting two equal votes beat a higher one is no fix, as the single vote can be the chosen one. Rounds
  now start from true time, so a later attempt outranks an earlier one that nobody remembers.
- Seed 78,881, one of 2 failures in 200,000 after that fix: a proposer collected all three promises, but they
  straddled one replica's restart. Its earlier life had promised a higher ballot to the third, which had
  answered this proposer before that. The proposer now starts again when it meets a life that it did not know.

The price of safety: a replica that restarted after a minute ended, beside a dead one, cannot help to save that
minute. The dead one and its own earlier life may have saved it already.

## Time to save

Real processes on a busy shared machine, one shard, 1 M records a second, 5,000 customers. Times run from the
minute's end, of which about 2.4 s is its last window settling.

| minute | saved after |
| --- | --- |
| complete, with one replica's disk really full (a 40 MB tmpfs) | 4.5 s |
| complete, just after two replicas were wiped and the third restarted | 8.3 s |
| partial, with the first replica paused | 12.0 s |

## Deleting by age without trusting the clock

True time is a median, but on one machine all three controllers share a clock. Waiting until a jump has lasted
only postpones the loss. So a minute goes only if it is old by the clock and a whole retention's worth of newer
minutes exists. A wild clock then deletes one minute for each that is saved, as a right one does.

## Reading a day

1,440 minutes of 5,000 customers on one shard, 10,000 subnets, warm page cache, test profile, same machine.

| query | layout | time |
| --- | --- | --- |
| one customer's series | decoding each whole minute | 8.0 s |
| | rows in 64 buckets a minute, by customer | 29 to 39 ms |
| every row's peaks | a record for each minute | 1.9 s |
| | a record for each hour, and whole minutes at the ends (23 hours) | 110 ms |

A key for each customer and minute would read faster still, but would dirty a page for each customer at every
save. That day took 2.2 GB on disk, from 858 kB of agreed bytes a minute.

## Compression

Those figures are from before compression. A real minute of the 1 M records a second above was 3.42 MB, which is
150 GB a month on each replica. The `zstd` program made it 2.04 MB at level 1 (43 ms), 1.72 MB at level 3 (62 ms)
and 1.56 MB at level 9 (156 ms). The summary in a minute is now compressed at level 3.

## Asking for a minute that has not settled

Each request summarised every uncompacted window of the minute in one go on the detection thread, and then added
up sixty windows by itself, in one of the 16 places that all archive queries share. With slow exporters or after
a resend, dozens of windows are uncompacted. Now a replica makes one such answer at a time for all who wait,
summarises one window between two rounds of detection, and takes none of those places. A request that comes
during the work waits for the next answer, since joining would let `open` be said after another replica had said
`complete`. Minutes to be saved are also summarised one window a tick, starting as their windows settle. Later, each
replica came to keep [a running sum](answering.md#a-minute-is-added-up-as-it-goes).

## A restart beside a dead replica

With C dead, a minute that ends just before B restarts is not saved until C returns, though A and B are a majority.
The deadline says 15 s. No protocol can meet it there and also keep saved minutes, as two runs show:

1. B and C crash as the minute ends. Nothing is saved. Twenty seconds later B starts on its own disk.
2. A is cut off as the minute ends. B and C must save their version within 15 s, and a client sees it saved. Both crash,
   the cut heals, and B starts on a copy of its disk from the minute's end.

A hears the same in both, and B's disk is the same. If they save A's version in the first run, they do in the second, and
a saved minute has changed with one disk lost. `a_wiped_replica_waits_for_the_only_other_one_that_knows_the_minute` is
the second run.

| way round | why not |
| --- | --- |
| Controllers as witnesses of each vote | Then nothing is saved while they are down. If they are optional, their silence proves nothing. |
| A lease: B promises A not to vote without it for some seconds | It helps only a restart shorter than the lease, and the lease delays every save beside a dead replica. Safety would rest on clocks. |
| Controllers as witnesses only of a vote by two | It moves the gap: nothing would be saved with one replica and two controllers down. |
| Save only complete minutes this way | B and C may have saved a partial one. |

None was built. The minute is served meanwhile with `"saved": false`, and the guarantee now states this assumption.

## What redb does with a damaged page

Its source shows that a commit is synced before it returns, and that quick repair implies two phases. It also shows
that reads verify no checksum, and that quick repair skips the walk that would after a crash. Records had their own
checksums, but keys and page structure did not. So one bit was flipped at random in a store of 200 minutes, 1,500 times:

| outcome | before | now |
| --- | --- | --- |
| a wrong inventory, from a damaged key | 36 | 0 |
| a table lost or retyped, so that the store failed and reopened for ever | 3 | 0 |
| writes or reads fail with an alert, until the file is removed | 7 | 7 |

Most flips failed a record's checksum or did no harm. But 30 made redb panic, which stops the replica and could recur at
every start. Checking at every start would read 120 GB, so a panic now leaves a mark, and only
a marked file is checked. Three flips in 1,500 still panicked then, at every start.

All such panics came while the file was being opened or checked, so a panic there now sets that file aside. Catching panics
instead would need unwinding, and a trial of that aborted on a second panic in a destructor. A file that redb calls corrupt
only at a write is set aside too. `experiments/flipped_bits.py` starts a real replica on a real file with one flipped bit:

| outcome | 0.2.0, 600 flips | now, 1,500 flips |
| --- | --- | --- |
| has its minutes at the first start | 587 | 1,468 |
| at the second | 8 | 28 |
| crashes at every start | 3 | 0 |
| runs, and alerts until the file is removed | 2 | 4 |

Those four were all "previous I/O error", which a full or failing disk could also give, so the file is left alone.

## Saved on one controller, and not on the next

With starved replicas, the checker saw a minute `saved` and then, from another controller, unsaved. Only the proposer knows at first
that its minute is chosen. A controller waits 200 ms for a third replica once two have said no, so a slow proposer was outvoted by the
two that had made its majority.

Showing `saved` only on two replicas' word would have closed that, but any one replica must be able to serve a saved minute. Instead a
replica that has voted no longer says no, and the controller then waits for the proposer. A controller that cannot reach the proposer at
all can still say unsaved, until the others hear from it.
