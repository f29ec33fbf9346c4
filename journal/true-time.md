# True time between nodes

True time is the median of the controllers' clocks. A record may land in the wrong window only within 50 ms
of a boundary, and correcting the router's clock can use 20 ms of that. So nodes have to agree to within
about 10 ms, across sites that are 80 ms apart, and one bad controller clock must not move them.

## Estimating one remote clock

`experiments/clock_filters.py` tries four estimators on twelve pings half a second apart, over a path of
40 ms each way plus a random extra. The figures are p50 / p99 of the error in milliseconds, 20,000 trials each.

| estimator | extra 0–10 ms | extra exponential, mean 10 ms | 0–2 ms, and a fifth stall for 0–200 ms |
| --- | --- | --- | --- |
| newest ping | 1.47 / 4.47 | 3.54 / 22.90 | 0.53 / 96.79 |
| median of the pings | 0.48 / 1.94 | 1.04 / 4.97 | 0.16 / 8.63 |
| quickest round trip | 0.70 / 3.03 | 0.79 / 4.22 | 0.18 / 0.75 |
| **intersection of the intervals** | 0.29 / 1.56 | 0.31 / 1.96 | 0.10 / 0.44 |

The quickest round trip was the plan. It needs one ping to be lucky in both directions, and under uniform
jitter it loses even to the median. The intersection takes the luckiest trip out and the luckiest trip back
from different pings, and halves the error.

It also settles a question that the others leave to a threshold: is an odd sample a step or a delay? A delay
only widens its own interval. A step makes the intervals disjoint, which no delay can do. The price is that a
step smaller than the round trip is not proved, and is taken up only as the old samples leave, in six seconds.

## Combining the controllers

The obvious design has every node take the median of the three raw clocks. It was dropped on paper. With one
controller down there are two votes, and any rule for choosing between them lets a bad clock win.

| remedy | what it still gets wrong |
| --- | --- |
| remember the silent controller's offset | A node that starts during the outage has nothing to remember. |
| let the node's own clock break the tie | Collectors with different errors choose differently, and split a flood across windows. |
| follow the Raft leader | One bad clock is followed outright, and every failover is a step. |
| **controllers take the median, and nodes follow them** | Two hops add up two errors. The test across sites allows 8 ms for both. |

Remembered votes then live only on the controllers, which pass them on in pongs. Two details came out of
thinking through long outages:

- A remembered vote runs on the oscillator of whoever remembers it. Two controllers at +200 and −200 ppm would
  be 240 ms apart after ten minutes, if that vote were the median. So the memory of the controller whose name
  sorts first leads. A test has exactly this case.
- If no running controller has heard the missing one, the other nodes break the tie. Their current belief
  cannot be used: it comes from the controllers, and is stale by a path's delay on arrival, so the loop would
  creep backwards. Only each node's first ping counts.

## Starting with no controller

At first any node with a cached plan started after two seconds on its own wall clock. That trades a right
answer for availability: a collector 300 ms off would close windows as complete with another second's records
in them, and an aggregator a month ahead would delete saved minutes. Those two now wait for one controller,
which need not have a quorum. Nothing could be blocked or shown without one anyway.

## Guesses

The simulator found complete windows with their neighbours' records, in four of about 700 seeds on 2e7d7ba and in
seed 154 on 21986de. Each time a restarted controller lacked the votes to know true time, fell back on the nodes'
beliefs, and handed out the result as certain. That went wrong in three ways:

| seeds | collectors' error | how |
| --- | --- | --- |
| 2148 | 94 ms | A belief is late by its path's delay. Nodes that had the right time took their own back, late. |
| 154, 2104 | 55 and 64 ms | The guess lasted under half a second, but was within a round trip of the truth. Intervals from before and after it met in a narrow, wrong intersection, which stayed in force. |
| 2456, 2552 | 300 ms | After a power cut everywhere, only wrong clocks were in reach, or they won the tie. |

| option | result |
| --- | --- |
| wait up to 3 s for a vote that is on its way | Seed 154 passed. The other four still failed. |
| add half a round trip to each belief | Not built. It cannot help the third row, where the right time is not to be had. |
| hand out no time without the votes | Not built. Nothing would be blocked after a cold start with a controller missing and a clock wrong. |
| **mark the guess in the pong** | All five pass. Nodes that have had true time run on, so their windows stay complete. The rest are in doubt. |

A change of timing can redraw a seed's later faults, and did for 154. The firmer evidence is two tests in
`crates/base/node/tests/cluster/time.rs`, which fail without the mark: one by 46 ms, and one by showing no doubt.

The price: after a cold start with one controller missing and the other two more than 25 ms apart, windows are
partial until that changes. A controller's own time is still its guess, up to 185 ms off in seed 154.

## A minority does not guess

Seeds 101884, 101842 and 200341 had true time two hours off. Each time one controller had restarted while cut off,
and the only nodes in its reach had restarted too. It took the median of their clocks. They took that back from it,
and from then on called it true time, so in 101842 it outranked a second controller's right clock.

| option | why not, or what it costs |
| --- | --- |
| count the controller's own clock too | Two clocks that differ still have no majority, and two in the wrong time zone agree. |
| store each clock's last known error | A wiped disk or a clock that jumps meanwhile defeats it. In 101884 the aggregator was wiped. |
| guess, and mark what follows as partial | That was the state. A minute saved under a future name would never change when that time came. |
| **no time without a majority, or a node that has had true time** | A minority blocks nothing and shows no window anyway. Collectors count nothing until a second controller is back. |

One thing did rest on that guess: a lone controller must serve saved minutes, and a replica would not start without
the time. Now it serves them while it waits. Reading the archive for this showed a worse use of a guess. A replica
vouches that it has forgotten no vote on a minute if it started before the minute ended, and a slow guess made a
wiped replica vouch for the last two hours. Its start is now dated again when true time arrives.

Seed 102000 was a tie broken the wrong way. The higher of two votes had to be nearer to the nodes' belief by 200 ms,
but a belief is always late, so from 50 ms away a clock that was 300 ms slow won. The nearer vote wins now.

## Remembering which clock was wrong

In seed 1002001489 two restarted controllers met behind a partition, two hours apart. The only other node in reach had just
started with the wrong one's time, so that one won.

| option | why not, or what it costs |
| --- | --- |
| no time until a node that has had it is heard | A majority of controllers would block nothing after a power cut. |
| the lowest clock that is not before the last time on disk | It needs no other node, and never names a future second. But a clock that is slow by less than the outage always wins, even against sixty right ones. |
| every node stores its own error | A clock that is set right at boot is then wrong by as much. |
| **controllers store all their errors, and use them if the mended clocks agree** | Two clocks that still differ as they did are good evidence that neither has changed. If one has, they disagree and the nodes decide as before. |

Storing errors had been rejected above, because a wiped disk or a jump defeats it. With every controller holding every
error, one disk is enough, and the agreement shows a jump. A cluster whose clocks are right never writes to the file.

What is left cannot be decided by anyone: a clock that goes wrong while every controller is down, against one right
clock, with only wrong ones to ask.

## Kernel timestamps

The kernel stamps datagrams with the wall clock, which can step while they wait in the socket. Reading the gap
between the wall and monotonic clocks once a batch shows that a step has come, and between which two reads.
A stamp then has two readings, and for any step longer than the time between those reads only one is possible.

That wall clock is read through `rustix`, not the C library. A tool that fakes a process's time does not fake
the kernel's stamps, and mixing the two would shift every arrival by the faked amount.

## Slewing in place of stepping back

When one collector's true time fell by 40 ms, every replica dropped three seconds of all collectors' evidence, and a burst at
1.5 times a limit was missed. Any correction backwards of over 20 ms was a step, and nine files had code for steps.

Never running back at all was the first plan. It cannot hold: true time is the median of the controllers' clocks, and after
they are set back by two hours, a clock that ran a sixteenth slow would name windows wrongly for 32 hours. Running slower
catches up sooner but squeezes traffic, and a sixteenth already turns 0.9 times a limit into 0.96. So corrections of up to
300 ms, which that speed absorbs within five seconds, are slewed. A larger one is still a step, but the collector that takes
it withholds its own evidence for the time that it had already filled. Replicas accept evidence at most 3 s ahead of their
own time, down from 10 s, and that bounds the wait.
