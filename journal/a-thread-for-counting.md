# A second thread for counting

## The problem

At [a whole tier-1](tier-1.md), a replica detected floods 5 to 12 s late, and the search for copies and the counting of deltas shared its one thread with the detector.

This command fills that thread on one machine, if the replicas are given the generator's priority:

    floodwall bench --preset tier-1 --scale 0.05 --routers 2000 --collectors 20 --enforcers 4 --shards 1 --seconds 45

Clues took 46% of the thread there, reviews of parcels 10%, deltas 8%, ticks 11% and the detector 16%. With 200 collectors the collectors and the generator fill 14 cores by themselves, so that shows nothing about a replica.

## The design

**A rush** (`aggregator/src/rush.rs`) lends the arbiter, the streams and the windows to a second thread while the replica's own has the detector. The second searches the next alarms' clues, reviews parcels and counts deltas. Once the detector is done it stops within eight deltas, unless one has waited 250 ms. Ticks have all of the state on one thread, as before.

**Waiting clues are merged** (`dual/merging.rs`). If several alarms of one collector wait, a feed's sets of up to 100 ms are searched as the one set that a longer tick would have sent. So a replica that lags has a half or a third of the look-ups. [Clues every 100 ms](looking-for-copies.md) leave too little margin for a new filtered copy, so nothing is merged for 2 s after any feed has begun.

Four smaller changes apply at any load, and were not timed one by one:

- A window keeps each collector's contribution in a place of its own, and not in a tree.
- News of one feed ends the calm of its own peers only. It had every pair compared again.
- Tallies with no other part, and feeds that no peer has outlasted, are passed over at once.
- Finding the unreached collectors took their number squared.

| option | why not |
| --- | --- |
| A thread that owns the counting lane for good | Readings, beats and answers need both halves, and the simulator would no longer run the code that users do. Not built. |
| Filing each alarm as soon as its clues are searched, with deltas beside the judgements | Filing is a fifth of the search, so the detector's thread would mostly wait. It was built, and replaced before it was timed. |
| Dropping deltas beyond a bound | Their resends would come out of order, and look like handovers. Not built. |

## What was measured

These are single runs on 14 cores of a machine whose other 18 were compiling, with no link-time optimisation. All 14 were full, and the threads waited for one up to a third of the time. None is left out that ran this command.

| build | time to block, median and longest (s) | late or missed, of 13 | the detecting thread's part of a core |
| --- | --- | --- | --- |
| before | 6.8, 19.0 and 4.0, 6.6 | 9 and 8 | 63 to 88% |
| a rush after any 2 ms of work | 2.4, 3.2 and 2.5, 3.7 | 1 and 4 | |
| a rush after 50 ms of backlog, with cheaper weighing of copies | 2.5, 4.8 | 4 | 25 to 42% |

**None of them passes,** and the largest load that passes on those cores is not known to have risen. With `--scale 0.035 --routers 1200 --collectors 12 --seconds 80`, the earlier code passed, with its longest block at 762 ms. A rush after any 2 ms of work failed that with 1,074 ms and no complete window, as its collectors ran short of time. Two threads that wait for each other cost more than one that keeps up. So a rush now needs a backlog of 50 ms and a thousand feeds, which no smaller preset has.

On a whole tier-1 of 37 machines, a build with the rush and the cheaper weighing had these parts of a core on the two replicas of one machine, from 20 s on. That run failed too, with its controllers overloaded, and no window was answered.

| thread | ran | waited for a core |
| --- | --- | --- |
| detecting | 36 to 64% | 4 to 30% |
| counting | 31 to 58% | 16 to 53% |

Together they took about one whole core. Adding windows up took about another, on other threads.

A simulated run never has a rush, since work takes no time there. With one forced on for six seconds in seven, and batches of eight, 100 seeds passed, as did 102 of 103 of the aggregator's tests on windows, evidence and copies. In the other, all three replicas showed one edition of a window and never revised it, but not the one that the test expects. That is a race between resends and a sibling's copy: with no rush, a cut that is 100 ms longer gives the same.

## Wrong guesses

- That `top -H` showed the main thread at 99.9%. It gives the whole process's time on that line. The kernel's `schedstat` said 39 to 48% in the same seconds.
- That deltas could be counted whenever there was time. One that overtook its collector's first alarm would count a new copy before its clues had linked it. Each now waits for the alarms that came before it.
- That the detecting thread's own processor time still told a ration. It waits for the other, so both are added.

## What stands in the way

The second thread is idle during ticks, which are mostly readings in a storm. Counting that needs more than a core still delays detection, after 250 ms.

Why replicas on empty disks did not serve within a minute at a tier-1 has not been traced. By the code, such a replica must first copy every window that still changes, which is over a minute of them, from siblings that lag.
