# Slack where a step back may hide

[Caution](caution.md) has since replaced the pile and the ceiling, and has the present figures.

## The problem

[The ceiling](ceiling.md) refused the records that did not fit under a stream's earlier total. In long runs it still let
0.75 times a limit cross, and it missed weak floods. The failing seeds of flow routers were traced before anything was changed.

| failure | cause |
| --- | --- |
| false block | A stall or a drain got an ordered stream taken for a cache, and its front was then not asked. |
| false block | A fall of the offset was slewed with no disturbance, and hid a step back. |
| false block | Two short steps crowded the second that the ceiling compares with. |
| false block | A shortened heavy flow came before its second's total was full. |
| false block | A cache's step passed for drift, which raised no fence. |
| missed flood | Other traffic rose in a stall or a delay, and the ceiling refused the flood's records with it. Nearly all misses were of this kind. |
| missed flood | A datagram that was overtaken in a delay passed for a restart. |

## The design

A record that was stamped after a step back of s passed s later than it seems. With a slack of u, a second surely holds at
most 1 + s - u seconds of traffic, for each target and whatever other traffic does. So 275 ms, which the weakest promised
flood can bear, covers a step of over half a second. Records get that wherever such a step could hide.

They get a second or more if flows have receded or the offset has jumped. They also do if records have piled up behind the front
and the stream's total is over its ceiling. The ceiling is now only that sign, and refuses nothing. Slack fades by a quarter of the time that passes.

Two fences, the cutting of long flows and the sizes of recent faults went. The pile, and a wait for a punctual tick, came. So the code
grew by about 250 lines, and the aim of shrinking it was missed.

## What each step gained

Failures are too rare in the usual generators to steer by, so three harder draws were used. *Steps* are IPFIX mixes with two or more
faults, whose steps back add up to over 330 ms. *Worlds* have a step back of under 3 s. *Floods* are two seconds at twice a limit,
mostly at a worth of 20, in worlds with no step and mostly with flows in no order. The rows add up, and these seeds were used while designing.

| design | 4,000 steps cross | 2,000 worlds cross | floods missed |
| --- | --- | --- | --- |
| the ceiling that refuses | 43 | 7 | 17 of 2,000 |
| 275 ms for all, the pile before the ceiling, and no new cache in a disturbance | 21 | 3 | 6 of 2,000 |
| slack in place of refusal | 34 | 6 | 4 of 2,000 |
| slack that fades | 13 | 1 | 16 of 2,000 |
| the header's and the front's lateness as bounds on the step | 22 | 3 | 7 of 2,000 |
| a cache needs a leap of the front, and the ceiling is 1.2 | 7 | 3 | 3 of 3,000 |
| a stream that was only just taken for a cache keeps its doubt, and smaller mends | 3 of 2,500 | 1 of 1,000 | not run again |

## What failed

- **Slack that ended with the doubt.** It seemed that slack could only lower a count. But a span then holds the crowded stamps
  and all the exact ones after them, which is 1.5 times the traffic after a step of a second.
- **Calling a step likely when the front stood still suddenly.** A starved router's thin turns do that too.
- **A cap of 1,275 ms,** to spare floods at a worth of 100. Steps that add up to over 1.6 s then crossed.
- **Doubting after any early front.** A thin stream on a slow timer is early by luck, and a steady router's burst was missed.
- **Trusting a recession after any gain of the front.** A steady cache's first long flow does both, and its block came 2 s later.
- **Taking no stream for a cache after a fault.** One whose flows lay 15 s apart then got as much slack, for a minute.
- **Adding the slack to that of whole seconds.** Real softflowd's floods of two seconds were missed after a slipped scan.
- **A quick slew from the first sign of a fall.** It ended 4 of 13 wrong windows, but shrank a step of 150 ms until it
  passed for a steady move. It now begins a second later.

## Pairs that send the same bytes

| innocent | owed a block | test |
| --- | --- | --- |
| At 0.75 times a limit, the clock steps back by a second as a delay of a second, there from the start, ends. | A steady router carries 1.5 times the limit for a second. | `a_step_back_that_the_end_of_a_delay_cancels` builds both, and holds the block. |
| At 0.75 times a limit, the clock of a cache that is scanned once a second steps back by 995 ms, and no header changes. | A steady cache's traffic doubles for that long, and its flows stay that much longer from then on. | `a_step_back_that_a_scans_header_hides` does the same. |

No generator excuses the first pair, so its seeds count as failures below. The caches' generator does not draw the second.
If no flow has shown the router to be a cache, the second pair's front is doubted, and neither side is blocked.

## Headers that are rounded up

Open vSwitch's flow times count back from the header and have no sign, so it rounds the header up. A router that rounds down,
is a second ahead and holds its flows a second longer sends the same bytes.

| option | verdict |
| --- | --- |
| Know Open vSwitch by its template | Not built. The fields force the rounding on any prompt exporter, and templates change. |
| Always read such headers as rounded up | Not built. A router on NTP that rounds down would count a second late. |
| Do so unless the clock is right as the headers stand | Kept. Both kinds are right on NTP, and Open vSwitch is right at any error but about minus one second. |

## A cache's first fresh flow

A cache that is scanned once a second shows where in the header's second it sends only when a fresh flow leaves. That is often
a flood's first record. If the offset then fell by over 600 ms, it passed for a step ahead, and the block waited 2 s for the
next record. A leap now counts as a step only if the flows after it have not stayed behind. A scan in the order of the flows'
ends sends its fresh flow last, so that one can still be mistaken.

## New seeds

No fix had seen the seeds from 44,000,000. Mixes were forced to one format, and IPFIX is a third of the usual draw. The column
before is from other seeds, from 30,000,000. The goal of no failure was missed.

| check | before | now |
| --- | --- | --- |
| 0.75 times is blocked, IPFIX mixes | 4 of 12,000 | 1 of 7,000 |
| the same, NetFlow v9 mixes | 0 of 4,000 | 0 of 2,000 |
| the same, caches that step | 3 of 3,000 | 0 of 3,000 |
| the same, about 3,000 worlds of flow records | 3 | 1 |
| 0.9 times is blocked behind steady IPFIX | not run | 0 of 1,500 |
| two seconds are missed, IPFIX mixes | 1 of 6,000 | 0 of 7,000 |
| the same, NetFlow v9 mixes | 0 of 3,000 | 0 of 2,000 |
| a promised flood is missed, those worlds | 18 | 1 |
| a burst of 1.5 times is missed, IPFIX mixes | 1 of 4,000 | 3 of 5,000 |
| steady IPFIX is not detected within a second | 0 of 3,000 | 0 of 1,500 |
| a lasting flood is late, IPFIX mixes | 0 of 3,000 | 3 of 2,000, by up to 0.8 s |
| a steady cache's record is doubted, or its window partial | 4 of 800 | 1 of 1,000 |
| a complete window is wrong, IPFIX mixes | 9 of 4,000 | 6 of 3,000 |
| the same, those worlds | 6 | 9 |

The old code fails the same seeds, but for the missed world, the cache's partial window and two of the late floods. Those four are the price of the slack.

| what is left | seeds |
| --- | --- |
| A step back of about a second or more lies in a backlog, and its repeats come before the total shows them. | IPFIX 44002024, world 44004969 |
| A step back meets a step ahead or the end of a delay, and the router looks steady until the block. | 9008685 |
| A step back puts off a scan that sorts its flows, so none recedes. Doubting every backlog in order would cost delayed floods. | its known issue's test |
| A thin stream is taken for a cache, and a delay that grows by degrees is fenced as its step. | IPFIX 42009006, 42000941 |
| A step ahead of under 100 ms stretches a burst at a worth near 150. | IPFIX 44000185, 44002920 |
| A coarse clock's step ahead is slewed, or a step of little over 100 ms is seen late. Few of the wrong windows were traced. | IPFIX 44000549, world 44001100 |
