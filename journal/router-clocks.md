# Placing records when routers' clocks are wrong

## The problem

Traffic at 0.9 times a limit must never be blocked, so placement may not squeeze any second by more than 11%.
A router's clock can be off by any amount, and arrival time turns every stall into a burst. The usual answer
is the least recent value of arrival minus header time. The work was in what that filter does while it is
wrong: at the start, after a step, and during a stall.

`crates/exporters/tests/routers` plays a steady router (200 packets and 50 datagrams a second) in simulated
time and reports the fullest one-second span as a multiple of the truth. Each option below was measured by
switching one mechanism off and running `cargo test -p floodwall-exporters clocks::`. The tests stop at the
first span over 1.11, so the figures are the first failure and not the worst.

| option | result |
| --- | --- |
| place records at once, by the estimate so far | 11 of 16 tests fail. IPFIX with 700 ms of lag: **1.34** in its first second, with no fault at all. A backlog as the first thing heard: **4.02** |
| believe every rise of the offset at once | 3 of 16 fail. A 500 ms stall, and 200 ms of jitter, are taken for clock steps and leave windows partial |
| headers only, without flow ends | a router that exports on a one-second tick is misplaced by **264 ms** in complete windows |
| hold while settling, doubt rises, use flow ends (kept) | at most 1.11 in every test; within 50 ms in every complete window |

The first row was the surprise. A whole-second header overstates the offset until the next tick, so early
records land late and the following ones land on top of them. Every IPFIX router would have done this at every
collector start.

Starting from the lowest possible offset would avoid holding, since the estimate could then only rise. On
paper it detects no sooner, because the early traffic is diluted, and it hides a short pulse. It was not built.

## What the tests found

- **A tick inside a backlog pins nothing.** Settling ended at the first change of second, even when that came
  in a flush of old datagrams: 1.51. A tick now counts only if it is not too soon after the start or the last.
- **A time limit on doubt was wrong while a backlog drains.** An 8 s stall drained at 1.25 times takes 32 s.
  After 20 s the delay was taken for a step, and the rest was squeezed: 1.19. Doubt now outlasts the limit
  while the delay is falling.
- **Small steps are harder than large ones.** A day's step shows in the next header. A step of 300 ms in a
  whole-second header shows up to a second later, after records have been misplaced: 1.29. Two remedies were
  needed. Time already given out is taken back slowly, and flow ends that run backwards hold records until
  the next tick. Taking it back at a tenth of real time left no margin (just over 1.11); a twelfth does.
- **Uncountable IPFIX messages showed as loss.** Each left a hole of its own, the list of holes overflowed,
  and 793 records were reported lost when none was. Neighbouring holes of that kind now join, and the held
  messages fill them once their template comes, which also uncovers a real loss among them.

## Closing a window

A window is complete only after a datagram sent later than its end plus the router's lag. Closing on a timer
would settle sooner for a router that sends rarely, but a datagram lost just before a silence would then
leave a complete window short. A router's usual pause is a middling one of its last eight, not the longest,
or one outage would slow every later verdict.

Whether a stream keeps its sequence rule is decided once, by 24 good steps in a row. A moving average would
have called heavy real loss a broken rule, and so hidden it just when it matters.

## Cost

`cargo bench -p floodwall-exporters`, on 32 vCPUs at a load average of 67, so all figures are high. In
nanoseconds a record, at 30 records a datagram:

| format | 7 routers, 0.2 M/s: decode | with tracking | 400 routers, 10 M/s: decode | with tracking |
| --- | --- | --- | --- | --- |
| NetFlow v5 | 8 | 25 | 14 | 43 |
| NetFlow v9 | 22 | 41 | 32 | 71 |
| IPFIX | 26 | 50 | 34 | 74 |
| sFlow | 23 | 41 | 39 | 70 |

Tracking costs about as much as decoding, which is more than was hoped. In a profile, about half of it is
hashing each datagram and the table of hashes. Placing the records is about a quarter.

## Steps among flows that leave out of order

The simulated routers above export flows in order of their end, and real caches do not. Giving each record a
random extra wait showed that the defence against small IPFIX steps depended on that order. The table has the
fullest one-second span as a multiple of steady traffic, the worst of ten phases, at 200 records a second.
Above 1.11, traffic at 0.9 times a limit is blocked.

| disorder | step, ms | -1000 | -800 | -500 | -300 | -150 | +300 | +800 | +1000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 ms | before | 2.00 | 1.80 | 1.50 | 1.30 | 1.15 | 1.08 | 1.09 | 1.05 |
| | after | 1.07 | 1.09 | 1.12 | 1.12 | 1.15 | 1.08 | 1.07 | 1.05 |
| 300 ms | before | 2.00 | 1.80 | 1.50 | 1.30 | 1.15 | 1.18 | 1.16 | 1.06 |
| | after | 1.11 | 1.25 | 1.25 | 1.30 | 1.15 | 1.09 | 1.08 | 1.06 |
| 1 s | before | 2.00 | 1.80 | 1.50 | 1.30 | 1.15 | 1.17 | 1.32 | 1.52 |
| | after | 1.10 | 1.25 | 1.50 | 1.30 | 1.15 | 1.11 | 1.12 | 1.37 |

Back: the latest flow end so far stands still after a step, whatever the order. A standstill half as long again
as any recent one now holds records until the next tick decides. Ahead: the whole step is slewed, and stamps
that fall in the skipped time are read by the old clock. Steps of 1.5 s and more were at most 1.01 throughout.

What remains is a step no larger than the usual standstill. Holding every IPFIX record until the next tick
would catch it, at up to a second on every time to block. That was not built.

An sFlow agent that restamps a backlog was left as it is. Spreading a burst over the pause before it would also
hide a real burst after a real pause, and the datagrams are the same.

## Late bursts moved a clock that was already known

With the load generator starved, IPFIX came in rare, late bursts, and `complete` windows were 1.5 to 6% low.
The first guess was that health understated the uncertainty. It did not: over six patterns of bursts and six
phases, no record was further off than the stated precision.

One real fault was in how the offset rises to follow drift. Each round took the best recent sample if that was
within 80 ms, even if whole seconds made the sample only an upper bound. A clock learned from prompt datagrams,
and then given bursts every 500 ms with lags of 70 and 140 ms, ended 114 ms off. Now a coarse sample raises the
offset only as far as it proves, or by 1 ms a second for drift, and that case stays within 50 ms. The starved
generator could not be replayed, so it is not shown that this was the whole cause.

Marking every window of a coarse router partial was rejected. Routers that export on a timer are common, their
windows would never complete, and a missing exporter's allowance would hold their rules.
