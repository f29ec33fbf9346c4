# Letting the shards answer, and keeping what is final

## The problem

A controller fetched each shard's whole summary, decoded it and added it up. A window that was not loaded ahead took 146 to 221 ms at the
median, at half the carrier ([benchmark.md](benchmark.md)). Four caches and two prefetchers hid that, and one of them kept a second for good
although it could be revised.

## The design

A row lives on one shard, so a replica answers the question itself and the controller adds rows. Three things cross shards:

| what | how |
| --- | --- |
| A customer has rows on several shards | Each sends all its customers, and the controller applies the limit. |
| A subnet holds a narrower row | Each sends its heaviest subnets, and every one that it may share. |
| A row moves within a minute, so a host is listed on one shard and light on another | The controller asks every shard again for the listed hosts. |

A count travels as its upper end and its doubt, because the bound is a share of all shards' total, which only the controller knows.

The first version had each feed of a dashboard ask for its rows at every look. In a profile at a tenth of the carrier, answering then took about
a third of all the time spent on counting. A feed now asks for rows only when a total has changed, and a replica keeps its last sixteen breakdowns,
which all three controllers ask for. The controller shares only the latest second, for 100 ms.

With `floodwall bench --preset carrier --scale 0.1` on 8 cores, a random window's whole breakdown took 15 ms at the median and 40 ms at the longest.
Dashboards' data was at most 1.59 s old when a second was sketched 400 ms after its end, and 1.43 s with 300 ms.

## Four answers that were wrong

**`latest` named nothing while a shard had lost its majority.** One replica may answer for a window that is too young to be final anywhere, and
an open window hid that lack as expected. Both the replica and the controller now name the shard. Collectors also send what they already know to
be missing, so an open window names a silent router.

**Complete windows came back as partial after every replica had restarted.** Resends rebuilt a part of them. A replica cannot know what its earlier
life said, so it does not answer with less than complete for a window from before its start, unless one of two things holds. Either it has heard both
siblings, and they remember that window: two replicas know of any window that was called complete. Or a collector's own word shows that the window was
never complete. Refusing all such windows would have been simpler, but would hide every partial window after a restart of each replica in turn.

**A saved minute could be shown as unsaved.** The replica that had voted refused to say "no", and the third's "no" was then taken alone. A vote is now an
answer of its own. A minute is unsaved on the word of two replicas that have not voted, or of all three. Otherwise the controller looks again for 300 ms and
then gives a 503.

**A series kept a second that was later revised.** That cache is gone. A dashboard's feed checks a complete second's total whenever its age has doubled.

## Four more

**A complete window became partial (seed S6001885).** The exception above, for a collector's own word, took any gap as proof that a window had never been complete. But a gap can be
mended by a later close, or excused by a second collector's copy, and in this seed it was no collector's word at all: the restarted replica had inferred a handover from the few deltas that were resent.
The first fix took no gap as proof. A scenario then showed its price: after two replicas had restarted together, the cluster's first windows, which are always partial, were a 503 for good.
Now a close says whether every close of that window has a gap that nothing can mend, and the collector keeps to that. Other partial windows from before such a restart are still a 503. A later seed (S8000009) showed the same fault in what was left: a replica that had just
connected had seen no close yet, and took the collector to be waiting. Each delta now says how far its collector has closed.

**`latest` was stale for 8 s beside a ready collector (R6000403).** The first guess was that the collector was still reading its spool. It was not. A node gives the controllers two seconds before it goes by its cached
plans, and those seconds began before it opened the cache. On a disk that took 1.3 s an operation they were over before it had listened at all. It started on a plan from an old copy, which
lacked two of the three shards. The seconds now begin once the cache is open.

**Run 19's 503s.** In its record, most 503s were for a majority that was really away. The longest stretch without such a cause was ten seconds in which two replicas of one shard did not say within 2 s how a window
stood, which costs them nothing. Their thread was saturated, and a query waited its turn behind the 512 events of the inbox and the backlog of sixty connections. Queries now have a queue of their own, which is read first,
and short answers no longer wait behind long ones. That run cannot be replayed, so the test is of the queue, and it is not proved that this covers all thirty.

**A month's table said that a minute "no longer exists".** The page guessed the newest saved minute from the start of the last half-hour step and the number of minutes saved in it, which is wrong unless they are its first.
The series now names that minute.

**A router that exports to two collectors was counted twice (11004788).** All replicas of a shard had restarted, and both collectors were resending. Three fingerprints of each were missing from the other, at the
edges of what had arrived so far and of one collector's own restart, and that proved the two streams different. The first guess was that only resends after a newer delta did this, and that fix changed nothing. Now any break in a
collector's sequence of deltas makes what it lacks up to there no evidence.

**A window was open after 20 s (11009874).** A replica that had just woken from a pause waited for the slow exporters of a collector that had started after that window.
