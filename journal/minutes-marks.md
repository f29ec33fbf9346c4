# A minute's counts and marks outlast its replicas

## The problem

0.5.0 listed nine faults of windows and minutes, and a soak found a tenth. Most had one cause. What a replica knew about a
window or a minute was kept apart from it: in memory, in another message, or in plans that are forgotten after five minutes.

## All three replicas restart

Windows are in memory, and a collector dropped each delta once it was acknowledged. A new check in the simulator says that a
saved minute has all that running collectors counted. It failed on the second seed, with 15,598 of 22,994 records.

| option | verdict |
| --- | --- |
| Replicas write each window to disk. | Not built. It is megabytes a second for good, and an old copy of a disk would bring old windows back. |
| Collectors send everything again to any replica that restarts. | Not built. Replays have [overloaded replicas](scale.md) before, and one restart is the common case. |
| Collectors keep deltas until their minute is saved, and a replica asks. | Chosen. |

A replica asks only if it lacks a collector's deltas in a second through which no replica in reach has run. Each delta says how many
before it are kept, so the replica knows exactly what to ask for and when it has all of that. The minute waits until then. A
rolling restart asks for nothing, since its copied windows are whole.

The first version kept them in memory, for five minutes and 160 MiB at most. A collector that gets 400,000 records a second
from dual exports made 1.4 MB of deltas a second, so that held 115 s of those. A tier-1's surge is about that, and with flow caches its minutes are
unsaved for about 140 s. [The shelf](shelf.md) has since lifted both bounds.

Real processes took 400,000 records a second at two collectors, and all three replicas were killed for 3 s in a minute's second 52. These are single
runs of a debug build, on a machine with load averages of 60 to 240, so the times say little.

| export | records saved, of 24,000,000 | saved after the minute's end | a collector's most memory |
| --- | --- | --- | --- |
| to one collector | all | 3 s | 178 MiB |
| to both, first version | 23,766,493, and all in a second run | 38 s and 84 s | 440 and 505 MiB |
| to both, now | all | 18 s | 319 MiB |

The two collectors replayed at different paces, and each change of lead was a [handover](dual-export.md) that lost the records in its guard. The simulator's
replays were too short to show that. A parcel now waits for the preferred copy as long as that is being replayed. Kept frames had also held their spare capacity.

The check was wrong once in 120 seeds: it asked for records whose datagrams had been lost on the way. It now leaves those seconds out.

A rolling restart had once left a minute 251 records short. 160 seeds now passed that check, half of them with the replicas restarting 1.5 or 4.5 s
apart and one on an empty disk. None restarted a collector, whose own seconds are partial by design.

## Two replicas restart

`complete` is final, and two replicas that restart together may have completed a window just before. So they refused every partial window
until it expired, though the third had run on.

The first idea was that a collector which was not listening proves a window partial. It does not, since that collector's earlier
life may have closed the window at only those two. A lease on completing would have covered only short restarts.

The third replica now vouches for a window if all three once listed it alike, and if it has had every collector's deltas without a break
since then, none of which changed it. While a collector stays silent, nobody can vouch: it may be sending to the other two.

## Marks

- **A mark travels with its minute,** and is written first. A replica on an old disk can still have the minute without it, so a
  controller now hears all three replicas, for up to 200 ms, and takes any one's word.
- **A copied window says that it has settled.**
- **Each plan carries the seconds at which earlier plans changed what is counted,** as 64 bits for each minute that had a change. A replica holds
  its minutes against the newest plan alone. That deleted the guessing of which plans were restored, and the digests of plans in minutes, which
  would have changed with every change to a plan's bytes. The history holds 10,080 such minutes, so a cut must last a week to outrun it.

Deriving that mark at the controllers, as a minute is read, was the first design. But a controller without a leader serves minutes from
an old state, and the mark would have come and gone.

## A controller that learns of a shard late

Seed 45001879 had a controller return from a cut, learn of a new shard, and refuse a window 200 ms later. It had been turning the shard's
replicas away, and they paused for 500 ms between calls. An unknown caller now waits at the door for that long, and is let in as soon as a plan lists it.

## What cannot be told apart

| one situation | the other | what is done | test |
| --- | --- | --- | --- |
| The controllers' clocks step ahead because they were behind. Minutes must go on being saved. | They step ahead by mistake, and will be put back after any length of time. The minutes that they pass should wait. | Every clock reads the same until the second step, and a saved minute never changes. So they are saved once the step has stood for 60 s, and marked superseded if their time comes again. | `a_minute_that_was_saved_before_its_time_is_superseded_by_its_own_traffic_however_little` |
| The same, and the minute that the step ends is due within 15 s. | The clocks are put back 20 s later, and the rest of that minute's traffic comes. | It waits by the step's size, and 60 s at most. 0.6.0 kept the 15 s and [lost the counts](bugs/short-clock-step-emptied-minutes.md). | `a_minute_that_clocks_leave_early`, `a_step_ahead_that_stands_delays_a_minute_by_no_more_than_its_size_or_a_minute` |
| B and C crash as a minute ends, and B returns. | A is cut off, B and C save the minute and crash, and B returns on an older copy of its disk. | A and B [see the same](minutes.md#a-restart-beside-a-dead-replica). The minute waits on both their disks for C. | `a_minute_that_waits_for_a_dead_replica_is_on_two_disks_and_is_saved_whole_when_that_returns` |
| All three replicas are down for ten minutes, and A and B return. A series should show a gap. | A is down, B and C save ten minutes and crash, and B returns on a copy from before them. A series must have those minutes. | A and B have the same disks in both. A series over that time is a 503 until C returns. Each saved minute is still served. | `two_replicas_that_were_both_away_do_not_deny_a_minute_of_that_time` |
| In a minute of 0.3.0 or 0.4.0, two shards' pieces of a row peaked in the same second. | They peaked in different seconds. | Only each piece's peak was stored, so the bytes are the same. They are added, since a peak that is too low would advise a limit that blocks usual traffic. | `pieces_with_no_seconds_are_taken_to_have_peaked_together` |
