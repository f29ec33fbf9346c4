# Flow records keep their clock, and gain lengths

## The choice

[Intervals](intervals.md) replaced the guesses about sFlow agents. The same [prototype](../experiments/interval-clock.patch)
had a clock for flow records too, in about 260 lines where [the fence](fence.md) and [the ceiling](ceiling.md) take 1,900.
It gives a late datagram both readings, as a delay and as a step back, and narrows them when a prompt datagram follows.

These are the prototype's own runs, which were not repeated. Each cell is **prototype / 0.5.0**.

| exporter | runs | 0.75 crosses | twice missed, worth 20 | worth 100 or more | 1.5 times missed | wrong complete window |
| --- | --- | --- | --- | --- | --- | --- |
| steady IPFIX, seldom and lagging | 500 | 0/0 | 56/0 | 0/0 | 69/0 | 0/0 |
| delays and stalls | 3,000 | 0/0 | 133/28 | 9/1 | 148/267 | 3/1 |
| steps, and mixed faults | 2,000 | 4/3 | 444/559 | 78/191 | 480/660 | 19/3 |
| the same, seldom IPFIX | 1,000 | 13/3 | 356/321 | 62/177 | 373/350 | 12/18 |

It is better only where nothing is promised. The likely reason is that it reads only the headers, while the old clock also
sees whether flows have kept their order, which tells most delays from steps at once. Adding that would bring back most of
the old clock, and narrowings would add negative entries to the alarm lane. So the old estimate was kept, and no attempt was
made to improve the prototype's.

## What tracing the rare seeds found

| cause | change | known seeds that it ended |
| --- | --- | --- |
| A record stands for the time until the next, by the last second's rate. When a flood had just begun, a fall of 60 ms fenced off a whole second. | The present second's records count too. | up to 3 |
| A front that was late for a slow drain passed for a step. | Flows must also have ended that far behind it. | 2 or 3 |
| A steady router's move of 85 ms counted towards the front's surprise. | The first 100 ms do not count. | 2 |
| Half of a flow in whole seconds was cut for a step that its slack already covered. | A step of up to a third of its span cuts nothing. | softflowd's slipped scan: 7 of 7 blocks, from 5 |

They went in together, so the last column is from reading the traces. On new seeds they gain little.

## The second pass

| cause | change | what it ended |
| --- | --- | --- |
| A drain, or the end of a delay, moved the front as a cache's early flow does. The front was then not asked for five seconds, and a coarse clock has no other witness to a step. | For ten seconds after a fault, a coarse stream's disorder must be greater than the fault to count. | 6 of the 8 false blocks in 20,000 mixes |
| A backlog came in no order, so the front saw only its newest datagram, and not the step inside another. | An overtaken datagram's own disorder counts. | 2 known false blocks |
| A step back shortened a cached flow, whose record came before the next tick could show it. | A heavy record that seems to have ended early waits for the tick or a fresh flow. | 3 of 3 traced false blocks |
| A small step ahead left a gap in a burst's stamps. The gap was closed by arrival, which is the wrong place for flows that lag. | It is closed among the stamps. | 2 of 3 known missed bursts |
| A scan was judged at whichever tick of the collector came, so one of 240 ms could be fenced. This had been known only from reading. | It is judged when all of it has come. | Scans of up to 0.9 s. One of 1.8 s still loses 2% of its evidence. |
| Windows were partial for half a second before any step. | A fine header shows its step at once, so 50 ms is enough. | 14 of 50 known seeds |

Applying the first rule to every stream delayed floods in real caches behind a queue. Counting a timer's early bursts as a fault ended no seed.

A burst of 1.5 times at a worth of 145 or 150 is still missed if a step ahead of 65 to 99 ms falls inside it, and whole seconds hide
the step. Its stamps then give a log-likelihood of about 17 where 19 is asked, and [the budget for chance](spans-under-slack.md) has no room.

## New seeds

Failures in the mixes from 22,000,000 to 22,020,000, as **now / 0.5.0**. Two small later changes to stalls of agents with
slow turns are not in these runs.

| check | flow records | sFlow |
| --- | --- | --- |
| 0.75 times is blocked in a disturbance | 4/4 | 2/2 |
| twice the limit for two seconds is missed | 2/2 | 1/1 |
| a burst of 1.5 times is missed | 14/18 | 6/0 |
| a lasting flood is late in a disturbance | 3/3 | 16/6 |

No steady router had 0.9 times blocked, or a flood detected after over a second. The missed sFlow bursts are all at a worth of
145 or 150. Four began within an agent's first 70 ms, and two just after a step of over 90 ms that met a pause in other traffic.

After the second pass, on seeds from 27,000,000 that no fix had seen. The other column is from before it, on seeds from 23,000,000.
Most checks were stopped at 16,000. The goal of no failure was missed.

| mixes | before, of 20,000 | after |
| --- | --- | --- |
| 0.75 times is blocked in a disturbance | 8 | 3 of 20,000 |
| 0.9 times is blocked behind a steady router | not run | 0 of 16,000 |
| twice the limit for two seconds is missed | 7 | 2 of 16,000 |
| a burst of 1.5 times is missed | 11 | 11 of 16,000 |
| a lasting flood is late | 19, two never blocked | 11 of 16,000, all blocked |
| a complete window is wrong | 77 | 31 of 16,000 |
| 0.75 times is blocked behind a cache that steps | 4 of 2,000, earlier | 4 of 6,400 |

The three lasting floods that were latest among the first 14,000, by 5 to 14 s, were on time before. Each has an sFlow agent that stalls and whose clock steps ahead, so
they are likely the price of doubting an unpaid silence for longer. Closing a gap among the stamps ended known seeds, and shows no gain on new ones.

| 16,000 worlds | a false block | a promised flood missed | a wrong complete window |
| --- | --- | --- | --- |
| flow records | 5 | 47 | 19 |
| sFlow, starved (about 910 runs) | 49 | 0 | 85 |
| other sFlow | 1 | 12 | 21 |

Each of those runs had a fault.

A script on real processes lost a record now and then, only on a busy machine. Its sender caught up, so two datagrams differed only in
their numbers, and a third overtook the second. That passed for a renumbered copy, and was dropped. A copy's number must now be far from its
original's too. With every two datagrams made alike, the script lost six records at each change of path before, and loses none.

## Records that give no true length

| report | what 0.5.0 did | now |
| --- | --- | --- |
| A kept start on a one-second timer, as Open vSwitch sends | It shortened a record only after a whole second, so a steady 150,000 read 9,000 to 391,000 and was blocked. | Any earlier end is the start. It reads 149,851 to 150,149. |
| Only a start, only an end, or no time | It counted all packets at one moment. | The flow lasts as long as it can have. |
| A start of zero | It spread each packet back to 1970, and a flood of 400,000 read 400. | Zero is no time. |
| Times for the reverse way | It used the forward ones. | They are read. |

Records from 350 ms up are now remembered. Forgetting a first record of length a, before others of a second, puts
a + 1 / (1 + a) seconds into one, which passes 1.11 at 390 ms.

A record whose length nothing bounds was at first evidence of one packet. That was wrong. Exporters that send only an end, a hundred times
a second, had no flood blocked at all, and the project's own load scripts are such exporters.

| option | verdict |
| --- | --- |
| Believe a flow that recurs within half a second, and its stream's like records | Built first. A spoofed flood has a new flow in each record, and was still missed. |
| Make each record one heavy sample for the test of chance | Not built. By calculation, records of 50 packets at a worth of 200 need 7 s, and a scan that flushes a hundred flows still blocks. |
| Believe a record once its destination has had a run of like ones, with ends in three slices of 25 ms | Kept. A flood loses about 75 ms of evidence. A scan that flushes its flows within 60 ms, or one heavy flow among light ones, proves nothing. |

Parallel downloads whose records leave over a longer time send the same bytes as such a flood, and are blocked unless `active_timeout_s` is set.

Runs were first kept in 4,096 fixed places, and last exports in buckets of four. Among 20,000 floods with such records, the same flows then pushed each other out every time,
and 72 to 131 victims in ten runs got neither a filter nor an alert. My first guesses were the controllers' covers and the replicas' admission, but those hosts had never been watched.
Both memories now keep the last 225,000 keys exactly, and two runs missed none. With only the runs mended, 327 floods with one record a second were still missed.
Evicting at random was not built, since it only makes a miss likely to end. The price is up to 13 MB for each memory, behind such routers alone, and a lookup that was not measured.
