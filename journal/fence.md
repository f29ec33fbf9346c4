# One fence for routers' clocks

[The ceiling](ceiling.md) has since replaced the repeats and the surplus described here, and has the present figures.

## The problem

In 0.3.0, 3,385 lines and 83 constants guessed at steps, stalls and backlogs. They had grown one failing seed at a time,
because traffic at 0.9 times a limit had to survive every fault while a burst at 1.25 times had to show through it. Some
pairs of those send the same bytes. The promise is now 0.9 behind a steady router and 0.75 in a disturbance, so a second
may hold 1.33 seconds of traffic where it could hold 1.11.

The old mixes could not say what that allowed. They rewrote one stall that they would have failed, turned one check off
for IPFIX, and never stepped an uptime in v5 or v9. The new ones have a test for each line of what is blocked, at worths
from 8 to 800, and two more for delay and for windows. They keep every old fault, and add uptime steps, paths that become
slower and stay so, a timer of 970 ms, and a flood beside the innocent target. From 200 records a second up, innocent
traffic must not even cross its limit, so the test of chance is no help there.

## What each old mechanism bought

Failures in seeds 100,000 to 102,000, with [one mechanism switched off](../experiments/old-clocks-switched-off.patch).

| 0.3.0 without | 0.75 blocked | 0.9 blocked | twice for 2 s missed | not detected in 1 s | 1.5 burst missed | lasting flood late | a window wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | 10 | 0 | 48 | 28 | 4 | 7 | 29 |
| the chart that never squeezes | 402 | 10 | 47 | 28 | 4 | 7 | 53 |
| the sFlow backlog | 138 | 0 | 47 | 28 | 4 | 7 | 124 |
| the second reading of old stamps | 89 | 0 | 44 | 28 | 4 | 7 | 63 |
| telling a delay from a step | 10 | 0 | 55 | 28 | 4 | 7 | 69 |
| flow ends in the estimate | 10 | 0 | 46 | 28 | 4 | 7 | 53 |
| holding while the estimate settles | 11 | 1 | 47 | 8 | 4 | 7 | 38 |
| resequencing | 13 | 0 | 48 | 28 | 4 | 7 | 31 |
| doubting flows that recede | 11 | 0 | 7 | 28 | 0 | 0 | 29 |
| trials of ticks | 10 | 0 | 40 | 20 | 3 | 6 | 30 |
| the margin for loose clocks | 10 | 0 | 48 | 28 | 4 | 7 | 20 |
| leaps, known delays, old stamps in the estimate, or turns (each by itself) | 10 | 0 | 47 or 48 | 28 | 4 | 7 | 28 or 29 |
| *a review's prototype of 105 lines: fence whenever the clocks disagree* | 21 | 0 | 115 | 1 | 92 | 18 | not placed |

Three mechanisms did nearly all the work, and two did harm: doubting flows that recede cost 41 floods, and the waits
cost the one-second deadline. In 384 of the 2,000 seeds, 0.3.0 held or doubted a steady router's records, or called its
windows partial. Several mechanisms cover for one another, so a row that changes nothing does not prove that all such
rows can go at once. The mixes have no sFlow timer over 50 ms, which is what turns are for, so turns stayed.

The prototype replaces the chart and the second reading with one number, and that idea was kept. Its fault is that it
fences for every delay, and when a flood ends. At a worth of 20, twice a limit for two seconds has a log-likelihood of 28
where 20 is asked, so it can lose only a tenth of its samples. A delay must therefore cost nothing at all.

## The design

The argument is at the top of `crates/collect/exporters/src/clock/mod.rs`. A fall of the offset is slewed or fenced. A step back is
fenced once the header, the front or a receding flow shows it. A delay does neither.

An sFlow backlog no longer goes by each destination's habits, which had to be learned for every sample. A destination's
mean since the silence began is a rate that it really had, whatever the agent did, so evidence is held to 1.15 times that.
Spreading each sample from the silence's start to its stamp would have been simpler, but at a drain of 1.25 times it piles
up to 2.0 (by calculation).

Failures in the same seeds, at d970c66, with [one mechanism switched off](../experiments/clocks-switched-off.patch). No
flood was late or missed except in the third column.

| without | 0.75 blocked | 0.9 blocked | twice for 2 s missed | a window wrong | a steady router held or doubted |
| --- | --- | --- | --- | --- | --- |
| nothing | 1 | 0 | 0 | 1 | 0 |
| the fence | 449 | 0 | 0 | 52 | 0 |
| the slew | 217 | 10 | 0 | 2 | 0 |
| the mean since a silence | 126 | 0 | 0 | 94 | 0 |
| the front | 16 | 0 | 0 | 1 | 0 |
| telling a delay from a step | 1 | 0 | 17 | 58 | 0 |
| waiting for a new IPFIX clock's tick | 1 | 0 | 1 | 1 | 4 |
| flows that recede | 2 | 0 | 0 | 1 | 0 |
| the surplus in a backlog, or reordering after a pause | 1 | 0 | 0 | 1 | 0 |

The last two rows are for cases that come about once in 10,000 seeds, and each was a false block when it came.

It is 2,170 lines and 42 constants. The aim of 1,200 lines was missed: the front, the repeats and the surplus, with the
holding that they need, are the price of losing nothing to a delay.

## What went wrong on the way

- **The end of a flood looks like a step back.** Late flows keep coming while the latest stamp stands still. Fencing at once
  lost the burst's tail, so records wait up to two seconds to see whether the front returns.
- **A fence at the last record lets sparse traffic through.** At 15 records a second each jump of 100 ms passed one record,
  and a drain at four times was blocked. A record now stands for the time until the next.
- **A habit was learned from the fault itself.** The usual pause took in the very datagram that showed a step, and v9 on a
  one-second timer was blocked in 5 of 16,000 seeds. The 2,000 seeds of an ordinary run had none.
- **A fall passed for a rise.** Just after a suspected step, the rounds from before a fall looked late, and adopting them moved
  records back with no fence. Adding the 970 ms timer showed it.
- **Leaning by half a timer**, to keep lagging routers within 50 ms, flipped with a small step and got 0.9 times blocked. It went.
- **Resequencing seemed to buy nothing**, and was deleted. A backlog inside a shuffled queue then passed for loss. Datagrams now
  wait only where numbers are missing just after a pause, so an ordinary loss delays nothing.
- **The first check of windows excused too much.** It allowed a whole delay of misplacement beside a step. An independent reading
  caught that, and a step inside a delay now keeps windows partial for 17 s.

## New seeds

The goal was no failure in 20,000 new seeds, and it was missed. Each column is a range that no fix had seen. The last ran
the code of ff46eb2, less its exception for a stream's first seconds. The column for 0.3.0 is the table above, times ten.

| failures in 20,000 | 0.3.0 | e57a423, from 3,000,000 | from 4,000,000 |
| --- | --- | --- | --- |
| 0.75 times is blocked in a disturbance | 100 | 13 | 13 |
| 0.9 times is blocked behind a steady router | 0 | 1 | 1 |
| twice the limit for two seconds is missed | 480 | 12 | 8 |
| it is not detected within a second | 280 | 0 | 0 |
| a burst of 1.5 times is missed | 40 | 1 | 0 |
| a lasting flood is late | 70 | 8 | 9 |
| a steady router is held, doubted or partial | 3,840 | 0 | 1 |
| a window is wrong, or partial for too long | 290 | 26 | 31 |

These kinds were read from the middle column. Few were traced. `MIXES=N..N+1` runs one seed.

| what fails | when | seeds |
| --- | --- | --- |
| 0.75 times is blocked | An sFlow agent's other traffic stops for 300 ms in each second around a stall, mostly a throttled one. | 3001608, 3006288, 3011567 |
| the same | A step comes within a few seconds of another step, or of a delay. | 3001607, 3004458, 3004884 |
| 0.9 times is blocked | An IPFIX clock on a slow timer steps back by under 100 ms. | 3013029 |
| a flood of two seconds is missed | It meets a delay or a stall of IPFIX flows in no order, or a delay that grows by degrees. | 3001790, 3002240, 3016302 |
| a lasting flood is up to 2.2 s late | It begins during or soon after an sFlow backlog. | 3004245, 3013980 |
| a complete window holds a misplaced record | A step meets a delay, or a step of about 100 ms is followed slowly. | 3001600, 3005820 |

On real processes, the checker's fifteen scenarios of steps, delays and stalls passed at d970c66. With another seed one
failed at e57a423, where a small step on a 970 ms timer made a window partial ten seconds later. That is mended.

The simulator then found what the mixes had not. Its sFlow routers pause for 110 ms around some windows' edges, each pause
began a stall, and 5 bursts in 4,000 seeds lost their first samples. A pause must now be 130 ms longer than usual.

## Tracing the false blocks

Most of the 27 false blocks at 0.75 times that the two ranges above gave on the later code were of two kinds. Ten still
fail. The rules went in together, so what each gained alone was not measured.

- **An sFlow backlog in a stream that becomes thin.** When other traffic pauses, a throttled agent pays off next to nothing, so a
  stall of 93 ms became a delay of 297 ms. Thinness soon after a short pause now begins a stall, and a thin stall is
  watched for longer. The usual rate was also too high after reordering, because a turn's later datagrams counted without its time.
- **A hidden step back that meets a second fault.** The suspicion was dropped at a jump, or a delay took away its proof. A jump now
  fences it, and a delay no longer clears it. An overtaken datagram with a later header raises the fence too.

Simulator seeds 1000001428 and 1000001132 had one cause. After a long silence, a pause of 108 ms in every second began the
watch for the stall's end afresh, so it never ended. Short pauses are now left out of the pace. Both seeds pass, and so do 1005001457,
1006000156 and 1006001548, which failed with the same message.

No rule was drawn from the seeds below. The goal of no failure is still missed.

| failures in 20,000 from 5,000,000 | before | after |
| --- | --- | --- |
| 0.75 times is blocked in a disturbance | 15 | 6 |
| 0.9 times is blocked behind a steady router | 3 | 3 |
| twice the limit for two seconds is missed | 9 | 9 |
| it is not detected within a second, or a burst of 1.5 times is missed | 0 | 0 |
| a lasting flood is late | 6 | 7 |
| a steady router is held, doubted or partial | 0 | 0 |
| a window is wrong, or partial for too long | 19 | 18 |

| what still fails | when | seeds |
| --- | --- | --- |
| 0.75 times is blocked | A step back comes near a delay, a stall or another step, mostly on a timer of about a second. | 5003510, 5004693, 5013172, 5015166, 4013883 |
| the same | A throttled sFlow agent sends in bursts, mostly beside a change of delay. | 5005377, 5016205, 3012521 |
| 0.9 times is blocked | An IPFIX clock on a 970 ms timer steps back by under 100 ms. In the one seed traced, the offset was still slewing. | 5000295, 5014620, 5015379 |
| a flood of two seconds is missed | A delay or a throttled backlog of IPFIX flows in no order makes the front stand still, and is fenced as a step. | 3001790, 3002240, 3016302 |
| a lasting flood is late, by up to 8 s | It begins in or soon after an sFlow backlog. The longer watch added the last seed, which is 5 s late. | 5012805, 5016110, 5010923 |
| a lasting flood is not blocked in the run's last 30 s | NetFlow v9 on a one-second timer steps twice in 150 ms, as its path becomes slower. It was not traced. | 5006760 |

## Where two promises conflict

Each of these takes the safe side, and the mixes say so where they allow for it.

- **A step inside a pause** sends the same bytes as a delay that stays. One must be followed in five seconds, and the other's
  windows must not be complete and wrong. Its windows are partial for up to 25 s.
- **An sFlow path that becomes slower as a flood begins** sends the same bytes as an agent that stalls while its uptime stands
  still. As many samples as it could have owed are no evidence, so a two-second flood can be missed.
- **A delay that was there from the first datagram** is part of the clock. When it ends, its records belong in seconds that are
  already full, so it costs what a step costs.
- **A burst of 1.5 times at a worth near 150** beats chance by only a few percent, and a move of under 100 ms in a steady router
  can stretch it by more. With the worth fixed at 150, 3 of 2,000 steady mixes missed it. The mixes use 200 where a router moves.
- **An IPFIX router that was all but idle** cannot have its clock fixed until its first flood. The correction is made about four
  seconds later, in partial windows.

## Cost

`cargo bench -p floodwall-exporters --bench track -- 7`: nanoseconds a record for decoding and tracking together, less decoding
alone, on one core of a virtual machine. Each build ran three times, in turn. Most flows have times of their own.

| | v5 | v9 | IPFIX | sFlow |
| --- | --- | --- | --- | --- |
| the clocks of 0.3.0, before routers were told apart | 28, 41, 37 | 37, 51, 48 | 41, 61, 52 | 36, 36, 34 |
| this design, as first written | 59, 46, 46 | 79, 60, 53 | 79, 60, 58 | 51, 42, 37 |
| with a flat main clock and a short path for usual flows | 47, 39, 40 | 65, 47, 47 | 64, 56, 50 | 39, 40, 39 |
| at d970c66, with quicker look-ups and sifting | 41, 34, 38 | 44, 37, 42 | 49, 41, 47 | 36, 34, 38 |

The short path took the clocks from 204 instructions a record to 160, by callgrind. The aim of 10 ns for all of tracking was
missed by far. The clocks still read each flow's times twice, once for the front and once to place it, and hand over each
run of equal times by itself. Handing over a whole datagram with one offset would be the next step.
