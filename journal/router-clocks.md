# Placing records when routers' clocks are wrong

Slewing, shedding and the division of backlogs that are described here were later replaced by [one bound](squeezing.md), and
that by [a fence](fence.md).

## The problem

Traffic at 0.9 times a limit must never be blocked, so placement may not squeeze any second by more than 11%.
A router's clock can be off by any amount, and arrival time turns every stall into a burst. The usual answer
is the least recent value of arrival minus header time. The work was in what that filter does while it is
wrong: at the start, after a step, and during a stall.

`crates/collect/exporters/tests/routers` plays a steady router (200 packets and 50 datagrams a second) in simulated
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

## A silent line card

A stream used to end after 10 s of silence beside another that went on, or as soon as any new stream appeared. That
spared a restarted router ten minutes of partial windows, but called windows complete while a card's export was lost.

| option, on paper | why not |
| --- | --- |
| await every stream for ten minutes | Each restart on a new port costs ten minutes. |
| end it when the router's total rate has recovered | A flood on another card would hide the loss. |
| ask every successor for the old rate | A router that has just restarted has little traffic. |
| **one successor for each stream; ask for the rate only if its domain is new and other cards went on** | Kept. |

The price is that a card which is removed, or idle and silent, makes windows partial as a whole router would.

## A sampling rate that changes in options

A new rate applied to every record that arrived after it. Raised from 1,000 to 4,000, it quadrupled whatever was in the
router's cache, in complete windows. A flow that began before the announcement now takes the lower rate.

A lowered rate that is announced late shows first as a sudden rise in all of that router's records. Acting on the rise
was considered and not built. Scaling it down would hide a carpet over the addresses that the router already carries,
and calling it partial would do so for every honest surge. Nor is there time to wait for options: at four times the
rate, traffic at 0.8 times a limit crosses it in under 100 ms. Setting the rate by hand before the change is safe.

Nor can much be done once the announcement comes. It says that the change fell after the one before, and no more.

| option, on paper | why not |
| --- | --- |
| rescale the windows since then | The moment is unknown, and a router's records are by then merged with all the others'. |
| mark all those windows `revised` | That says that a late record was counted, and none was. A router that announces a change at once would have minutes of right windows marked. |
| mark them from where its packets jumped by the ratio of the rates | A flood is such a jump, and is when rates get changed. A sampler with a small share makes none. |
| hold windows until the next announcement | Windows must settle within 4 s. |

So it is an assumption and not a gap: counts are scaled by what the router has announced. Its health reports the change.

## A queue that fills is not a step

A run on many machines had six partial windows, one of them 1% above the truth, after its generator fell 344 ms behind.
The stall was the first suspect, and was innocent: stopping the generator for 350 ms, 14 times, left 37 of 37 windows
complete and exact. Of seven shapes of delay in simulated time, one gave the same six windows. It grew by degrees to
344 ms and held for over 3 s. With no pause to explain it, it was adopted as a step, and when it drained one window held
1.35 times its traffic. That run's reasons were not kept, so it is not proved that this was its cause.

A clock steps all at once. A rise is now also taken for delay if no datagram was later than the one before by half of it.
Flows that leave out of order hide that, as do whole-second times.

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

That left any step no larger than the usual standstill, and was not the worst of it. A wider table found 1.82 with
3 s of disorder, 1.50 for flows that were under way at the step, and 2.00 for a router that exports once a second.

### Passing records only while the flows vouch for the clock

Learning what is remarkable had been the mistake, since whatever is usual goes unseen. Holding every record until
the next tick is safe, but adds up to a second to every block, and was not built. The rule now is a fixed bound: a
record passes at once only while the latest flow end is within 80 ms of its usual distance from arrival. A leeway
of 70 ms held 2.3% of a router's records with 1 s of disorder for over 50 ms, and 80 ms holds under 2%.

The fullest span over ten phases and fourteen steps from -3 s to +3 s, at 200 records a second:

| datagrams every | lag | disorder | flow length | before | after | most records left out |
| --- | --- | --- | --- | --- | --- | --- |
| 20 ms | 0 | 300 ms | 0 | 1.30 | 1.08 | 150 |
| 20 ms | 0 | 1 s | 0 | 1.50 | 1.09 | 256 |
| 20 ms | 700 ms | 300 ms | 0 | 1.72 | 1.09 | 208 |
| 20 ms | 300 ms | 3 s | 0 | 1.82 | 1.10 | 411 |
| 20 ms | 0 | 0 | 1 s | 1.50 | 1.07 | 200 |
| 250 ms | 0 | 0 | 0 | 1.31 | 1.15 | 150 |
| 1 s | 0 | 0 | 0 | 2.00 | 1.15 | 348 |
| 1 s | 0 | 0 | 1 s | 2.00 | 1.17 | 548 |

- **A standstill does not tell a step from a delay.** Old flows that straggle out keep moving the front, and a step
  of 500 ms still gave 1.50. The number of records does tell them apart: a delay brings fewer, and a step does not.
- **The step's moment cannot be read from where the front first fell behind.** It falls behind by chance too, and
  a burst hides it. Taking that moment gave 1.59. The looser bound leaves more out: a first aim of under one
  second's records was given up for it.
- **Guessing the side of a doubtful stamp was rejected on paper.** Splitting such flows evenly is right only if lags
  are evenly spread. If most are prompt, the old side gets 1.5 times its traffic. They are left out.
- **Old stamps corrupt the new offset.** They look like flows that ended late in the header's second, and left one
  router 210 ms off for good. Flows that may be old now say nothing about the clock.
- Flow times in whole seconds still reach 1.19 after a step of 90 ms, which is within the leeway.

## An sFlow backlog that is stamped afresh

A stall of 300 ms gave a span of 1.30. The hope was that the datagrams would prove the stall, and they do not.
`sample_pool` counts packets, and the sequence numbers count samples, so both rise alike for a backlog and for a
real burst after a real pause. The only evidence is the silence: a busy router's traffic does not stop dead.

| option, on paper | why not |
| --- | --- |
| spread each sample from the stall's start to its sending | A backlog that drains at twice the usual rate gives 1.39. |
| replay the queue at the usual rate | A rate estimated 10% low leaves 0.8 s of an 8 s stall as a burst, and a real pause shifts all later traffic. |
| hold samples until the burst ends | It delays a real flood for as long as it lasts. |
| **leave what fits the usual pace, and spread the excess over the silence** | Kept. The density in the silence is right whatever the estimate. |

Stalls of 0.3 to 30 s, drained at 2 to 1,000 times the usual rate, now stay within 1.11. An agent that stalled for
400 ms of every 500 gave 1.40, because its stalls became its usual pause. That pause is now frozen during a run of
stalls, for up to a minute.

One case cannot be decided: a single busy destination, a total silence, and then several times the rate. The
promise to block two seconds at twice the limit wins there, after 1.4 s.

### The pace of all is not the pace of one

The black-box checker then had a target at 0.8 times its limit blocked after a stall of 1 s. Every test had used one
destination. With a steady one beside thirteen times as much traffic that pauses for 110 ms a second, the fullest span
was 1.27. Stalls of 150 and 200 ms were not noticed at all, and gave 1.15 and 1.20.

| fault | remedy |
| --- | --- |
| Each datagram was judged as it came, so a backlog's first 70 ms, by count, stayed at their stamp. Where the others had paused, that was all one destination's, which could also pass for a new flood. | The first 20 ms after a silence are held and judged together. A proved backlog gets no allowance. |
| The debt is generous, so traffic that grew after the backlog went on being moved into the silence. | A stall ends when 80% of it is made up and the pace has fallen halfway back. |
| The shortest stall was chosen for 0.8 times a limit, and the promise is 0.9. | 80 ms. That alone failed 10 of 50 simulator seeds, whose agents hold their samples for 50 ms on each side of an edge. A short backlog now stays in the window of its stamp, if that adds at most 105 ms to it. |
| A missed turn of a 250 ms timer, spread evenly, shares a span with four whole turns: 1.17. | The backlog is dealt out to the missed turns in order: 1.05. |

The worst of all these cases is now 1.10. Holding was rejected above because it lasted as long as the burst. This
hold is 20 ms, and only an agent that has just been silent pays it. `floodwall bench` with 14 sFlow routers, 400,000
records/s and 100 floods blocked them 28 ms (p50) and 51 ms (p99) after the truth crossed, at a load average over 40.

## Late bursts moved a clock that was already known

With the load generator starved, IPFIX came in rare, late bursts, and `complete` windows were 1.5 to 6% low.
The first guess was that health understated the uncertainty. It did not: over six patterns of bursts and six
phases, no record was further off than the stated precision.

One real fault was in how the offset rises to follow drift. Each round took the best recent sample if that was
within 80 ms, even if whole seconds made the sample only an upper bound. A clock learned from prompt datagrams,
and then given bursts every 500 ms with lags of 70 and 140 ms, ended 114 ms off. Now a coarse sample raises the
offset only as far as it proves, or by 1 ms a second for drift, and that case stays within 50 ms. The starved
generator could not be replayed, so it is not shown that this was the whole cause.

## Bursts from the start

A router that came in bursts 100 to 340 ms apart from its first datagram still had `complete` windows 0.25% low.
In simulation, with 100 ms of lag, a record of window 5 was 83 ms off. The estimate was only ever an upper bound,
and nothing asked how far below it the truth could be.

The last datagram before each tick gives a lower bound. The best of each kind may come from different ticks, so
uneven bursts bring the two within 50 ms, and until then a busy router's windows are partial. At least 80% of
windows 20 to 34 are then complete, and every complete one is within 50 ms.

Bursts on a timer never converge. Calling all their windows partial would have hit every router that exports once a
second. The first attempt believed their estimate only if it was also true time. The black-box checker then had 0 of 38
windows complete, for ever, from a prompt router on a 100 ms timer whose clock was merely wrong. The second also
believed flows that seemed to end as they were sent, but a 300 ms lag on a 1 s timer seems just like that. No evidence
separates the two routers, so both are now complete, and as exact as their health says.
The gap weighs nothing in a rule's allowance, since no traffic is missing.

## A delay that became the clock

The limits said that a level delay is taken for a step after 20 s, and nothing about its end. A 3 s delay that
ended gave a span of **4.00** in v5, v9 and sFlow, and 2.11 in IPFIX. The offset fell by 20 ms a datagram, each fall
was too small to be a step, and the whole backlog landed on one moment.

Slewing cannot help, because the records would have to be placed in the future. Never adopting the delay would
leave a router that was suspended in doubt for good. So placed time may now run at most a twelfth slower than the
router's own, and datagrams beyond that are left out. With a leeway of 150 ms the fullest span was 1.27, and with
100 ms it is 1.22. For whole-second clocks the check waits for a fall of 190 ms: armed by every step, it dropped
flows that were merely out of order.

That passed every test, and then a running cluster blocked IPFIX traffic at 0.8 times its limit. The test had
ended the delay at one phase of the second, with flows in order. Twenty phases and some disorder gave 1.96:

| cause | fullest span once it was fixed |
| --- | --- |
| Held datagrams from before the tick were read by the old offset alone, and all landed on their arrival. | 1.37 |
| The check followed each datagram's first flow, and three margins added up. | 1.27 |
| A second fall forgot how far the first had filled. | 1.245 |

The same trace showed records held for 3.8 s, as one wait followed another. No record now waits over 2.2 s.

## Flows that are stamped as they leave

A router that keeps flow times by its uptime turns them into times of day at export, so after a step even older
flows carry the new clock. That reading had been ruled out as impossible. The black-box checker got false blocks at
0.85 times the limit for five of twelve steps, and with such a router in the tests the fullest span was 1.80.

| change | result |
| --- | --- |
| Always allow the new reading | No span over 1.11, but the end of a delay rose to 1.28: its flows went into time already filled. |
| After a step ahead, let it only cast doubt on the old one | Both pass. The checker still blocked one target of twelve. |
| Learn lags from every flow of a datagram, not from its first | None blocked. Rare late flows had never come first. |
| A test router with half its flows prompt | 1.15 for a step back of 150 ms. The surplus is counted only past the 80 ms leeway, but was compared with the whole step. Fixed. |

Leaving out half a second more around the step did almost nothing for routers that send in bursts, which stay at 1.17.

## A backlog that came at once, and was short

The black-box checker blocked a target at 0.89 times its limit after an sFlow stall of 150 ms. The backlog had been
moved rightly. But the router's other traffic had paused during that stall, so the debt never looked paid, and for
0.7 s more every datagram beyond the mean pace was moved too. Those were the small last ones of each turn, which
held the target. A backlog that came at once now ends when the pace falls, even if it is 150 ms short.

## On a running cluster

A script played 116 routers, one for each known fault and format, at three local clusters for 32 s. Most sent 0.8
times the limit. It found the false block above. Two more totals differed from the script's, by 2 and 35 samples, where the
router's times are only good to a second. The black-box checker then found what the script had shared with the code:
both assumed that a flow is stamped as it passes, and not as it is exported. A flood that began with its router's first
datagram was blocked in 521 to 537 ms, or 1,013 ms for IPFIX, and one with a clock step in it in 1,532 ms.

Old and new builds of `cargo bench -p floodwall-exporters`, run side by side under `perf` on a busy machine, took
within 1% of the same CPU time. Run in turn, the best of five was up to 66% slower or 6% faster, so a cost of some
nanoseconds a record is not ruled out.

## The first records after a restart

In the carrier soak a collector restarted at second 827.1, and 25,410 records of window 827 counted in 828. The first
guess was that whole-second headers had left the clocks unknown, and that they should be saved across a restart. But those
routers were prompt, and a prompt router's clock is known from its first flow. The second guess was the collector's own
clock, which that run skews. It waits for true time before it reads.

The cause was the limit on records that wait for a clock: 100,000, at a collector that took 200,000 to 300,000 a second.
Beyond it records are placed at once. A clock that has not yet ticked was taken for one that never will, whose header
means "now", so each flow landed late by its fraction of the header's second. Every test had stayed under the limit.

| one IPFIX router, in simulated time | furthest record before | after |
| --- | --- | --- |
| 300,000 records a second | 714 ms | under 25 ms, with 700 ms of lag too |
| 1,000,000, prompt | 934 ms | under 25 ms |

A clock that stamps flows is now taken to run until its tick is overdue, and 500,000 records may wait. What is left is a
lagging router beyond that limit. Its first records are late, and the time is taken back too slowly to look like a burst.
The checker's `warming-collectors`, changed to 250,000 IPFIX records a second at each collector, had 163 answers over the
bound before and none after.

| option, on paper | why not |
| --- | --- |
| save each clock | It does nothing for an empty disk, and a saved clock is not proved until the same tick. |
| leave out what cannot wait | At 4 M records a second that is most of a second, though a prompt router's could be placed exactly. |

After a power cut of all 60 collectors, one router still began 0.4 s late, at a collector whose socket overflowed in its
first second. Taking that back left four partial windows 0.03% high. Only complete windows promise a bound, but placing is
promised to be exact after five seconds, and 0.4 s takes over six to make up.

The run itself was not traced. A sweep in simulated time gave the same 0.4 s: the clock's first tick fell among the lost
datagrams, and was taken to have pinned it. That does no harm to a prompt router, whose flows pin it, but these routers had
just started too and were behind. A tick now pins nothing if it follows a hole in the sequence, or a pause far longer than
the stream has made so far. Those records wait up to 2 s.

| starts with 0.4 s missing, 50 each | a record over 50 ms off, before | after |
| --- | --- | --- |
| lost, and the router begins behind | 2, by up to 392 ms | 0 |
| the same with 700 ms of lag | 12, and 3 still after five seconds | 0 |
| lost, with 700 ms of lag | 3 | 0 |
| stalled, with 700 ms of lag | 3 | 2, by up to 234 ms, and made up within five seconds |

The last two stalled 10 ms after their first records, which is also how a timer looks.

## Timers again

Two faults were left. A prompt router on a 340 ms timer was partial for 9 to 15 s, because a timer was known only by
ticks at the same point of the second, and 340 ms moves by 20 ms each time. A timer is now also known by its even pauses.
And a lagging router on a timer was complete, with records up to a period late.

"No evidence separates the two routers" was too quick. If the latest flow ended before the header's second began, the router
is proved to lag, and that is so whenever the lag is longer than the period. Where it is not proved, true time is a second
witness: a clock that would be slow if the router were prompt, and right if it lagged, may be either. Both cases are now partial.
Only a wrong clock with a lag under one period is left, and that is a stated assumption.

| option | result |
| --- | --- |
| partial whenever the clock is not known within 50 ms | Tried earlier: a prompt router on a 100 ms timer had 0 of 38 windows complete. |
| believe an estimate that agrees with true time | On paper: a clock 300 ms fast, with a lag and a timer on true seconds, agrees with it exactly. |
| place records in the middle of what is possible | Kept, up to 50 ms. The estimate only ever errs late, and the margin is 50 ms each way, so a lagging router on a 100 ms timer is complete and within it. |
| partial only if a record lands where it may belong to the window before | Kept. Traffic that keeps clear of the edges is complete on a 250 ms timer. |

Leaving out every record that may belong next door would keep even partial windows under the truth. It would also lose
15% of a router on a 250 ms timer and 90% of one on a 1 s timer, for good, so they are counted.

The price is that a prompt router whose clock is slow by between 100 ms and its period can be partial for good.

## A delay that wanders

On saturated machines, with routers up to 2 s behind, two windows were up to 0.02% too high. In simulated time a router
was put aside again and again for 35 s, with twelve seeds. If it stamped its headers as they left, no record was misplaced.
If they left late, the delay was taken for the clock, and records landed up to 2 s late, in complete windows too.

| change | v5, v9 and sFlow runs with a misplaced record | IPFIX |
| --- | --- | --- |
| before | 8 of 12 | 8 |
| Count the 20 s only while the delay is level. They had run from its start. | 3 | 8 |
| A rise that moves again is a delay. That had been judged once, when it was still small. | 1 | 5 |
| No tick is tried for a step during a known delay. The delay had become the front's usual distance. | 1 | 0 |

The one that is left really was level for 20 s, at the model's cap. A router that is starved from its first datagram is
still misplaced in half the runs, since its quickest datagram is all there is to go by. The saturated run was not repeated,
so it is not proved that this was its cause.

## Records that were not lost

One run beside the other tools counted 0.8% fewer sFlow records than were sent. In ten more, three were short, by 0.13
to 0.38%. Each time the collector's count of datagrams was already whole, and so was the count of records 1.5 s later.
Routers' metrics are renewed twice a second, and the harness asked 0.3 s after the last record. The script now waits.
