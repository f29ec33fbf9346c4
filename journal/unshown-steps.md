# Caution for a step that no header has shown

## The problem

An IPFIX cache that is scanned about once a second can send the flows that a step back has crowded before any header shows the step. That got 0.75 times a limit over it after one step in ten.

## The rule

A step back of `d` doubles the traffic of `d` of the stamps. With caution `c`, the fullest span then holds `1.5 d / (d + c)` times the limit, so half of the step is enough.
A burst of 1.5 times for one second still crosses while `c` is under half a second. So 425 ms covers every step of up to 850 ms, and costs no burst its block. A step of a second sends that very burst.

Stamps can have been used twice for only as long as the router's newest flow is old, and a flow can have been shortened only by its own age. So a record gets half of the greater age as caution, and none under 300 ms.
A flood of lasting flows, which leave as they are cut, gets none. The rule applies to caches and uneven scans with whole-second headers and pauses of over 300 ms.

## What was tried

These are `CHECKS=uneven_steps,uneven_steps_with_no_twin,cache_burst`, on 2,000 seeds from 140,000,000.

| rule | crossings | with no twin | bursts missed |
| --- | --- | --- | --- |
| before | 202 | 143 | 2 |
| by the newest flow's age alone | 38 | 25 | 2 |
| always 425 ms | 18 | 10 | 2 |
| **by that age or the flow's own** | **18** | **10** | **2** |

An earlier trial of 1.8 s of caution ended all 57 crossings of 500 other seeds, but missed 194 of 500 bursts. Extending the rule to even timers whose flows leave in order took the crossings among 6,000 caches from 8 to 6. It was left out, since it would slow weak floods behind many more routers.

On 1,000 new seeds from 150,000,000, crossings fell from 92 to 6, and those with no twin from 73 to 3. Missed bursts stayed at 2 behind caches and 1 in IPFIX mixes, and late lasting floods at 3.

With the [fix for wandering scans](bugs/wandering-scans-hid-bursts.md), 11 of 1,000 seeds from 160,000,000 cross.

## Cost, and what remains

A weak flood of flows that wait in such a cache crosses later. By the formula, 1.25 times a limit needs 1.7 s in place of 0.8 s, and 1.1 times needs 4.3 s in place of 0.9 s. Twice a limit loses nothing.

All ten that have no twin are one flow that a step of 0.9 s or more has shortened. More caution would miss a burst in one flow.
