# Crowded stamps, hindsight and uneven scans

## The problem

After [caution](caution.md) and [proved moves](proved-moves.md), flow records still failed where two faults met. On the two together, 0.75 times a limit crossed in 5 of
10,000 IPFIX mixes with a step back beside another fault, and 3 of 10,000 IPFIX mixes had a wrong complete window.

Real exporters then showed something worse. softflowd's and pmacct's uneven scans passed for stalls, so 76 to 92% of their records had caution with no fault.
All nine one-second bursts in three captures were missed. No generator had such scans.

The aim was one rule that ends these and replaces the special cases. **That was missed.** A new clock was not tried, and `clock/` grew by about 300 lines.

## What was changed

| rule | what it ended |
| --- | --- |
| A pause is a fault only if it is beyond the router's own unevenness, and its flows have waited. | No record of six real captures has slack or caution, and every IPv4 flood in their first 55 s is blocked. |
| A cache whose headers are steady is believed, though its first early flow looked like a step. | A steady cache's slack, in all of 1,500 runs. It most likely lets through two of the three false blocks that are left. |
| A step back crowds all of a router's stamps alike, which no delay hides. While they look so, records that are late anyway wait 800 ms for a header. Near a fault, their caution doubles. | About ten false blocks |
| A flow that ends after its header shows a step back. It is not believed once that step has been followed. | Three false blocks |
| A doubt clears only if the offset is where it was when the doubt began. | About five wrong windows |
| A guessed step spoils five seconds from the last datagram that contradicts it. That replaced a guess at when the lateness last grew. | Two wrong windows |
| A record that a step has moved spoils the window that it is put in. | Two wrong windows |
| No lateness is a step unless flows have been that far out of order. | The one known miss of a two-second flood |

They went in a few at a time, so the last column is from reading traces. About ten more seeds each needed a mend of one line.

The price is time. Of 3,600 lasting floods in disturbed mixes, 6 were late by up to 2.3 s, all at 1.25 times a limit. None had been among the first 2,100 before.
Half of softflowd's short IPFIX floods are blocked up to 0.8 s later than their records allow. Neither processor time nor the carrier's time to block was measured.

## A step back behind uneven scans

These are 500 IPFIX caches with timeouts of a second, scans up to 0.8 s late, and one step back of 0.35 to 1.5 s. In those that were traced, no header had shown the step by the block.

| records that may be crowded or shortened | 0.75 crosses | verdict |
| --- | --- | --- |
| do not wait | 61 | |
| wait 800 ms | 50 | Kept. It is about as long as a block's deadline allows. |
| wait for a fresh flow, up to 1.8 s | 28 | It would make lasting floods late. |

So the pair in the guarantees is common here, once such a clock steps. These runs were not held to a twin.

## What else was not kept

- **Waiting a second for every IPFIX block.** Not built. It would slow every flood for a rare double fault.
- **Caution from the flows' disorder alone, or from 150 ms of it.** A weak flood after a queue was 4 s late, or 0.5 s.
- **Waiting after every standstill of the front.** A steady router had 5% of its records held.

## The checks

`tests/routers/survey.rs` runs any check on any range of seeds. A seed of its usual checks costs about 0.2 processor seconds.

| change | reason |
| --- | --- |
| A complete window is excused if a steady router sends the same datagrams from 5 s before it until its verdict, and the record lies where that one's must. | Ticks can show a move of 132 ms as 92. |
| Worlds accept a block that the IPFIX twin is owed. That twin is believed again four pauses after a pause, and not 5 s after. | Only a step adds five seconds. |
| The twin sends no flow that ends after its header, a delay's end has no extra pause, and a stretched flood of two seconds has no excuse. | They had no twin. |

## New seeds

No fix had seen the 20,000 seeds from 90,000,000. Four of their failures behind flow records were then mended.

| flow records | failed | still fail |
| --- | --- | --- |
| mixes: 0.75 or 0.9 is blocked, or two seconds are missed | 0 | 0 |
| mixes: a burst is missed, but for those that an IPFIX step stretches | 2 | 1, which a NetFlow step stretches |
| mixes: a complete window is wrong | 1 | 0 |
| worlds: 0.75 crosses | 3 | 1, which its twin is owed |
| worlds: two seconds are missed | 1 | 1, whose records have not all arrived when the run ends |

Each new range has found about as many again. These are from 108,000,000, on the last code, and were not traced.

| IPFIX | failed |
| --- | --- |
| 0.75 crosses with a step back beside another fault, and no twin is found | 3 of 5,000, all on timers of about a second. The three ranges before had 0 of 17,000. |
| a complete window is wrong | 2 of 5,000. The two ranges before had 1 of 20,000. |
| worlds | 0 of 1,500 |
