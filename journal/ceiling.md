# A ceiling on evidence while a step back may be hiding

[Slack](slack-for-steps.md) has since replaced the refusals described here.

This entry is about routers whose flows have stamps: NetFlow v5, v9 and IPFIX. Seeds that draw an sFlow agent were skipped.

## The problem

[The fence](fence.md) rose only when a step back had been recognised. A step that was missed blocked innocent traffic, and a
delay that was taken for a step lost its flood, so every rule traded one kind of failure for the other. In 20,000 seeds from
5,000,000, 8cfeb71 blocked 0.75 times a limit 4 times and 0.9 times 3 times, and missed 9 floods of two seconds.

## The design

Evidence no longer waits for that guess. Any sign of trouble begins a *disturbance*. In it, a second takes at most 1.11 times
what the stream carried in the second before the longest overlap that the flows' disorder allows. A step crowds only that
overlap, so the earlier second is real traffic. A flood gets through once it has outlasted the overlap. The guess still decides
when the offset rises and which windows are partial. The argument is at the top of `crates/collect/exporters/src/clock/mod.rs`.

The false blocks at 0.9 times were arithmetic. A steady router may step back by 99 ms, which leaves 1.3% for slewing, and the
slew was 5%. It is now 1.1%, or 0.5% for a coarse clock.

The rule is not a proof for every input. It has three known holes.

- It sees a stream's total, so other traffic that falls as the clock steps makes room for repeats.
- A step shortens the flows that span it, which moves up to a quarter of a second of traffic without changing their ends. A step that
  is proved is therefore fenced as well. One that only the ceiling meets can still lift 0.75 times over the limit.
- Two hidden steps within two seconds crowd the second that the later one is compared with.

With every seed forced to IPFIX, flows of one second and a step back of 300 to 1,000 ms, 8 of 4,800 seeds blocked 0.75 times.
The same stress had found 23 in 3,200, before proved steps were fenced and records that wait were placed before a step is followed.

## What failed

- **A floor that always admitted 57% of a crowded second.** It looked provable. But the first pass of the stamps had been admitted
  whole, so a flood on another destination let 1.6 times through for the innocent one.
- **Using the front's lateness as the step's size.** A delay that ends at the same time makes it too small.
- **Leaving a fall unfenced when it undid a rise.** That blocked 0.75 times twice in 20,000. It remains only for thin streams.
- **Forgetting refused packets once the front had stood still,** against the third hole. It missed 15 floods in 20,000.
- **Counting a flow at its middle,** against the second. The stress went from 23 to 20.
- **Closing every small gap in the stamps at once.** A draining delay looked like a run of gaps, and was blocked. It is now done once in 20 s.

## New seeds

Each column is a range that no fix had seen, in the order run, and fixes followed each but the last. The mixes became stricter
after the figures above, mostly about windows. The goal was no failure, and it is missed.

| failures in 20,000 seeds from | 5,004,000 (16,000) | 6,000,000 | 7,000,000 | 8,000,000 | 9,000,000 | 10,000,000 | 11,000,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.75 times is blocked | 3 | 3 | 3 | 2 | 3 | 1 | 1 |
| 0.9 times is blocked | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| twice the limit for two seconds is missed | 8 | 2 | 1 | 3 | 15 | 3 | 0 |
| it is not detected within a second | 0 | 1 | 1 | 0 | 0 | 2 | 0 |
| a burst of 1.5 times is missed | 7 | 6 | 9 | 2 | 3 | 5 | 6 |
| a lasting flood is late | 11 | 6 | 5 | 1 | 0 | 2 | 1 |
| a steady router is doubted, or its window is wrong or partial | 3 | 1 | 1 | 2 | 6 | 1 | 0 |
| a complete window holds a misplaced record | 38 | 24 | 15 | 27 | 9 | 11 | 17 |
| an undisturbed window is partial | 27 | 22 | 17 | 17 | 16 | 5 | 13 |

| what still fails | when | seeds |
| --- | --- | --- |
| 0.75 times is blocked | A step back meets a second step or the end of a delay, mostly among long flows in no order. | 9008685, 11008075 |
| a flood of two seconds is missed | An IPFIX router on a timer of about a second stalls, or a small delay passes for a step. | 10003776, 9009857 |
| a burst of 1.5 times is missed | At a worth of 145 or 150, the clock steps ahead by 45 to 99 ms inside it. Flows that lag keep the hole. | 10007409 |
| the same | IPFIX flows leave in no order, and the path becomes slower by under 100 ms just then. | 10005830, 11010473 |
| a lasting flood is late, by under 0.5 s | It meets a stall or a delay some seconds after a long step back. It was not traced. | 10013992, 11004715 |
| the one-second deadline is missed by 10 ms | A new IPFIX router's first flows wait for a tick, behind a path of 80 ms or more. | 10002760 |
| a complete window is wrong | A step ahead and a delay of about its size cancel, or a move of about 100 ms is made up slowly. | 5017398, 6009527 |

## Where two promises conflict

- On a timer of 250 ms, a step of +20 ms and one of +243 ms both move the tick by one turn. The first is steady, so it may be
  neither fenced nor slewed quickly. The second is therefore made up over 45 s, and `clock_precision_ms` says what is left.
- A pause of 120 ms with 200 ms of new delay sends the same bytes as a pause of 320 ms with a step of -200 ms. It is taken for the
  step, so the delay's windows are partial.

## What each mechanism buys

[Each was switched off by itself](../experiments/ceiling-switched-off.patch) at d52a06d. The table gives the change in failures, in
1,008 seeds from 5,000,000 and in the 255 that had failed in some earlier run.

| without | in 1,008 seeds | in the 255 |
| --- | --- | --- |
| the fence | 105 false blocks, 30 wrong windows | 7 false blocks |
| the slew | 45 false blocks | 5 false blocks |
| the ceiling | 4 false blocks | 9 false blocks |
| a front that is late or early beyond chance, or a burst that beats its timer | | 2 false blocks |
| the fence for a header that stood still, or doubt of newly unbelievable ends (each) | | 1 false block |
| hearing IPFIX messages that have no records | 3 missed bursts | 1 late flood |
| closing a small gap at once | | 6 missed bursts |
| knowing that a fall undoes a rise | 2 wrong windows | 1 missed flood |
| leaving that fall unfenced in a thin stream | 1 missed flood | 1 missed flood |
| a pause as a sign of trouble, or a lag that leaves out backlogs (each) | 3 partial windows | 7 or 8 partial windows |
| doubt after a pause, in a drain, after a step that met a delay, or of small falls (each) | up to 2 wrong windows | 2 or 3 wrong windows |
| a front that leaps ahead, or one that shows a step which no header does | | none, but a test of slow timers fails |
| waiting for the front, an overtaken header, a recession as a sign | | none |
| five small rules, together | | none |

The five were deleted. The row above them was kept, because the other signs need a known rate, and those three also guard traffic that has only just begun or a reordered backlog.

The aim of 1,200 lines is missed. `clock/` has about 1,500 lines and 37 constants, and with the timeline and the placer 1,950.

## Cost

By callgrind over `cargo bench -p floodwall-exporters --bench track -- 7`, reading the flows' ends in one pass took the first step
from 52 instructions a record to 47, and placing takes 86. Tracking as a whole took 23 to 47 ns a record in three runs on a busy
machine. The aim of 10 ns is missed: records are still read twice, and handed over one run of equal times at a time.
