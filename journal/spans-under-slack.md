# Counting only what surely lies in a span

## The problem

An sFlow agent that sends once a second gave all samples of a turn one time. The test of chance saw a second of traffic in 200 ms, and blocked most hosts at 0.75 times
a limit worth 20 within a minute. Samples now come with an interval, and the detector must count one only in the spans that hold all of it.

## The sums

Slack travels once for each run of sums, in whole slices and rounded outwards, so samples without it cost two bytes a run. A span holds the intervals that have closed by its end, less
those that opened before its start. That is exact only for intervals no longer than the span.

| option | verdict |
| --- | --- |
| One pair of running sums for each doubling of slack, and nothing below zero | Not built. Longer intervals take their squares off too, so what is left can look like many light samples when it is a few heavy ones. That would be false evidence. |
| A pair for each distinct slack | Not built. It is exact, but uneven turns have forty of them, in each of thousands of spans. |
| Four bands for each doubling, and a band counts only in spans at least as long as its greatest slack | Kept. It is never over the truth, and at worst needs a span a quarter longer. |

## The crossing

With a second of slack, no one second surely holds anything.

| option | verdict |
| --- | --- |
| A span of n whole seconds holds more than n limits | It follows strictly that some second was over. But twice the limit for two seconds, in turns of 1, 2 and 1, only ever ties. |
| Any span holds more than the limit allows in its time | Pulses of 0.74 a second apart then cross with 50 ms of slack, though no second has more than one. |
| The same, and some second in it is over with every sample spread over its interval | Kept. |

## The test of chance

Slack needs spans every 50 ms up to 4 s, or a proof loses a whole turn. That is 149 lengths for 45. They are tried only where a target has slack.

A burst of 1.5 times for a second, with 50 ms of slack, reaches only 19.4 at a worth of 145, because slices add up to 50 ms more. Letting the innocent load reach 0.9 only at a worth of 245
would mend that, and break the promise from 150. So spans of 1 to 1.05 s now need 19, and spans under a second pay for it with 22 in place of 21. By calculation that costs
nothing at the carrier's worths, where the crossing comes later than the proof.

False blocks in a target's year, with all of those spans and no sample left out of any, which bounds every slack:

| load | worth | one rate | 500 to 4,096 | 500 and 16,384 | bits, full packets | bits, mixed |
| 0.75 | 0.5 | 0.25 ± 0.02 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.28 ± 0.02 | 0.00 ± 0.00 |
| 0.75 | 1.5 | 0.42 ± 0.03 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.37 ± 0.02 | 0.00 ± 0.00 |
| 0.75 | 5 | 0.47 ± 0.03 | 0.01 ± 0.00 | 0.00 ± 0.00 | 0.44 ± 0.03 | 0.00 ± 0.00 |
| 0.75 | 20 | 0.63 ± 0.04 | 0.02 ± 0.00 | 0.01 ± 0.00 | 0.64 ± 0.04 | 0.00 ± 0.00 |
| 0.75 | 50 | 0.70 ± 0.05 | 0.05 ± 0.00 | 0.02 ± 0.00 | 0.68 ± 0.04 | 0.00 ± 0.00 |
| 0.75 | 100 | 0.71 ± 0.05 | 0.08 ± 0.01 | 0.04 ± 0.00 | 0.79 ± 0.05 | 0.00 ± 0.00 |
| 0.75 | 125 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 |
| 0.75 | 150 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 |
| 0.75 | 1000 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 |
| 0.9 | 150 | 0.76 ± 0.05 | 0.14 ± 0.01 | 0.41 ± 0.03 | 0.76 ± 0.05 | 0.00 ± 0.00 |
| 0.9 | 170 | 0.83 ± 0.06 | 0.14 ± 0.01 | 0.07 ± 0.00 | 0.76 ± 0.05 | 0.00 ± 0.00 |
| 0.9 | 200 | 0.78 ± 0.06 | 0.14 ± 0.01 | 0.06 ± 0.01 | 0.85 ± 0.06 | 0.00 ± 0.00 |
| 0.9 | 500 | 0.82 ± 0.05 | 0.25 ± 0.02 | 0.13 ± 0.01 | 0.81 ± 0.05 | 0.00 ± 0.00 |
| 0.9 | 10000 | 0.90 ± 0.05 | 0.61 ± 0.03 | 0.46 ± 0.03 | 0.96 ± 0.07 | 0.00 ± 0.00 |

The worst cells were 0.75 before. The last row is within its error of one, but these figures ask for no crossing, and at that worth a crossing is ten standard deviations away.
There is no room left for more spans.
