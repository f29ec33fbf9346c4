# An sFlow agent's backlog

[Intervals](intervals.md) have since replaced the turns, rations and holdovers described here.

## The problem

An sFlow sample has no time but its datagram's. An agent that stalls stamps its backlog with the time of catching up, so
steady traffic looks like a flood. The [earlier design](fence.md) held evidence to a destination's mean since the silence
began, and had eight tests for when a backlog begins and ends, each added for a failing seed. It still blocked 0.75 times
a limit in seeds 5005377, 5016205 and 3012521. It was up to 8 s late in 5012805, 5016110 and 5010923, because every pause
between two bursts lengthened the watch, and a mean since the silence rises ever more slowly.

## The design

Two questions are now apart.

- **How late can a sample be?** `stall.rs` keeps one upper bound. It rises by each silence, never lies under what the stream
  has fallen short by, and falls by a quarter of the time that passes.
- **What does that prove?** The samples sent since any moment were taken since the bound before it. `ration.rs` takes their
  number over that time as a rate that the destination really had, and places evidence at no more than 1.2 times the
  highest. This half is safe by construction. A flood's delay goes by the bound, and no longer by the age of the stall.

Dropping the bound early is the part that rests on an assumption: an agent that has slowed to its usual pace, or far
under what it has shown that it can send, has nothing left. Without it, every flood within four times a stall's length
would be late.

Windows are marked afterwards, through the start of the first calm second. They used to be marked until the watch ended,
which made the second after each backlog partial.

The code did not become smaller. One file of 365 lines is now four of 640 together, with their comments.

## What went wrong on the way

- **Time that stands still paid off the debt.** While a falling offset held the places still, samples came and no time passed. The
  ledger now runs on the agent's time, and only the allowance on the places.
- **A stall inside a queue that empties at once** shows only on the agent's clock, and with a step back in it, on neither. Both
  now begin a stall. The price is that a step ahead rations evidence too.
- **Chance passed for a thin stream.** A lull of 110 ms and the noise of 150 samples a second made a window partial in 12 of the
  simulator's 200 fixed seeds. The mixes pace their traffic evenly, and showed none. A lull is now followed only from 90 ms, and only in a stream so thin that its debt takes 300 ms to send.
  With 25 ms and a half, a flood that ended just after a lull opened a stall in 3 of some 10,000 seeds, and cost a burst in 11008067.
- **A rate since the group last kept pace** never grew where other traffic pauses in each second. The mean since the start is taken too.
- **Judging a pause in arrivals by the same ration** missed floods of two seconds at a worth of 20, since every rate starts at zero.
  Such a pause keeps its own, milder rule.

- **The bound never ran out.** It was never less than one pause, so a flood near a backlog kept the stall open, and was up to 13 s late. An agent that fell idle kept it open too.

## New seeds

Each run has every mix forced to sFlow, so its 6,600 seeds have as many sFlow routers as 20,000 ordinary ones. Each range was new when it ran, and the code changed between them.

| seeds from | 0.75 times is blocked | a lasting flood is late | two seconds are missed |
| --- | --- | --- | --- |
| 7,000,000 | 0 | 3 | 0 |
| 8,000,000 | 0 | 3 | not run |
| 9,000,000 | 0 | 6 | not run |
| 12,000,000 | 2 | 3 | 0 |
| 13,000,000 | 0 | 3 | 0 |
| 14,000,000 | 1 | not run | 0 |
| 15,000,000 | 2 | not run | not run |
| 16,000,000 | 1 | 4 | 1 |
| 17,000,000 | 0 | 1 | 1 |
| 18,000,000 | 0 | 6 | not run |

**The goal of no failure is missed.** The false blocks were a stall in which the uptime stood still (12003803), a lull of 100 ms in a stream just too dense to count as thin, while a delay was ending (14002753), and a step back among three
delays with no stall (12002328). Only the first is mended. Following denser streams would mend the second, and open stalls behind steady agents again.
In 16002857 the bound rose after two lulls, and the earliest time of a sample did not go back with it. That is mended. Clearing a saved allowance at each silence was a wrong guess at its cause. The missed floods (16000666 and 17005571)
have delays and no stall, and were not traced.
Of the two from 15,000,000, a second short stall just after a burst is mended (15003728), and the other had no stall and passes with the newer clocks (15000237). Five seeds of that range
had up to 280 ms of a slow drain's end in a complete window, all where other traffic swings. In the last five runs that checked it, floods were late by 0.02 to 1.7 s, often after a step ahead. Of the seeds from 9,000,000, one had a
complete window with the last of a backlog in it, and eight had a window partial for too long, before short stalls were marked only until they are made up.

## Where two promises conflict

- **A flood that begins as a throttled backlog ends.** An agent owes 2.5 s of traffic at a quarter of a limit, and sends it at four
  times that rate. Then a flood at 1.25 times the limit begins. Another agent's traffic rose to 0.31 times the limit in its stall, and it
  goes on draining at four times. Both send at the limit's rate and then at 1.25 times it. The second must not be blocked, so the first is
  blocked only when its mean proves it, which can be a second or two after the disturbance's length has been used up.
- **The last of a backlog, where other traffic swings.** The last 100 ms of the usual rate are 300 ms of samples while the stream is thin. An
  agent that still owes them sends the same bytes as one that owes nothing and whose traffic is a little higher just then. The window at the
  end of such a backlog can be partial when it need not be, or hold samples from up to 300 ms before it.

## A collector that has lost its disk

It cannot know of a router that is silent just then, and closed those windows as complete (simulator seed 2006000284). Each replica now
keeps a copy of each collector's roster in memory, and gives it back when the collector connects. The collector closes no window until one has
answered, or for a minute. Controllers could have kept the copy on disk, but it would have needed the log, and three replicas of every shard
would have to restart along with the collector to lose it.

An open window that has not ended takes its silences from the last one. It now takes a warming router too, since a router that was heard for
a moment has no usual pause yet (2007000154 and 2005001289). A saved lag was rounded up to a second, so one lost datagram made a window too
many partial (6005983). It is rounded to 100 ms.

A collector that restarted just before a stall, or in it, had no usual rate for the agent and took its backlog at its word. That blocked 0.75 times a limit in simulator
seed 8000880. The roster now says which agents were busy. If one of those is silent for 300 ms after the restart, it is stalled, and perhaps was for three seconds before.
