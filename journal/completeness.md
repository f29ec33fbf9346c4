# Knowing that a window is complete, and catching up

## The problem

Deltas arrive in any order, more than once, or never: a collector resends its spool, loses it, or restarts, and
a replica restarts with nothing. A window may be called complete only if every record of every collector is in
it exactly once, and a replica that returns must neither count twice nor forget.

## Completeness: totals, not sequence numbers

The obvious test is "no hole in the stream up to the close". One lost delta then spoils every later window of
that stream, and a restarted replica has a hole at the start of every stream for good. So sequence numbers only
remove duplicates, and each close carries the total that its stream has sent for that window. A collector is
accounted for when that equals what the replica merged from it. The test is the same for a lost delta, a lost
spool and an absent replica, and spoils only the windows that really lack something.

The first wire format had cumulative acknowledgements. They fail for the same reason: a restarted replica never
gets the deltas that its earlier life acknowledged, so its mark would never move and the collector would spool
everything. Acknowledgements list ranges.

## Catching up

Three designs were thought through. Only the last was built, so there are no figures for the others.

| design | why not |
| --- | --- |
| Copy a snapshot of windows and duplicate state, then start merging | Detection would wait for the copy, which takes seconds (below). |
| Merge at once, and overwrite windows with the copies | Deltas that this replica had and the sibling did not must be replayed, and detection would see them twice. |
| Merge at once, and keep copies apart from what detection sees | Chosen. |

Each copied window carries the sequence ranges that may be in it. A later delta always goes to detection, and
goes to the copy only if it is outside those ranges. Any mistake therefore makes a copy short, which the totals
reveal, and never makes it double. The same copy repairs a replica that was paused or cut off.

Measured with real processes on one shared 32-core machine (load average 25 to 115 from other work): one shard,
4 collectors, 1 M IPFIX records a second, 5,000 customers, 500,000 addresses, 205 s. One replica was paused for
10 s, two were wiped and the third restarted back to back, and one was then killed.

| measure | result |
| --- | --- |
| windows complete | 195 of 195; none differed when read again at the end (the last 118 s of them) |
| from a window's end to `complete`, median | 2.4 s |
| from restart to healthy, copying 155 to 159 windows | 3.3 to 3.8 s |

A second run, with one of the wipes replaced by overwriting the head of the minutes file, had 193 of 193 windows
complete, and restarts of 4.3 to 6.0 s. In both, the replica that had been paused stayed at about 1.15 GB resident,
against 0.67 GB for the others.

## The allowance

The controller believes any replica that calls a second quiet, so each must know when it cannot tell.

- A replica trusts its flood shares only if it proved the flood itself, or learned them from one that did. The
  first version trusted them for any rule that appeared while it ran. A replica that heard of a rule late would
  then have valued a dead collector at nothing.
- For a window that a slow exporter holds open, the first idea was to allow the waiting collector's whole peak.
  The newest minute is then never quiet, so a rule on a collector with any slow exporter would go a minute late
  or never. Instead the replica measures how much of this target's traffic arrives after its first reading.
- That measure first used only seconds since the rule. A test in which an exporter turns slow under a rule
  failed: open seconds had no allowance. Revised seconds now count too.

## A step back in time looked like a flood

When true time steps back, collectors put two stretches of traffic in the same slices. In a test, traffic at
0.85 times the limit crossed it after a step of 300 ms. A replica now notices a collector's time falling, and
moves the affected windows to where the copies live: counts go on, and detection starts those seconds afresh.
Windows age by the monotonic clock, so a step ahead does not drop a minute before it is saved.

## A dead collector's spool held a window open

Black-box checks found a window still open 4 to 5 s after its end, when a collector restarted. Its old stream,
resent from the spool, counted as alive for 2 s, and a live stream that has not closed a window kept it open.
The first fix let only slow exporters hold a window past its grace, and the check failed again: a spool that
ends just before the close looks like a collector that waits for its exporters. A stream now counts as waiting
only if its newest delta was made within the last second.

## A replica that wakes called old windows open

`shard-outage` (seeds 7101 and 7201) found a window `open` 6 s after its end, 50 ms after its three replicas resumed.
For a second after a pause a replica gives up on no window, since the silence may be its own, and a minute saved
then would lack deltas that were about to come. But it also *showed* those windows as open.

A soak (seed 7202) had the same symptom just after a controller's cut healed, and the controller's cache was blamed.
The timeline showed two replicas resuming 0.8 s earlier. Their `open` had beaten their siblings' `partial`.

What a replica shows is now apart from what it acts on. Past its grace a window is shown as partial, unless the
collector had slow exporters when it was last heard. A 503 would have been simpler, but refuses an answer that exists.
The tests found two more faults nearby. A window that passed during the pause was a 404 until the next tick. And one
completed in the last moments of its grace was partial, for "only one replica is reachable", until the next beat. That
was also what `long-flows` (seed 7201) had seen. A replica now beats as soon as a window is complete, and a sibling's
word has 600 ms to come.
