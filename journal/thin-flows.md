# Caution for flows of a few packets

## The problem

Behind softflowd, even traffic at 0.85 times a limit was blocked. A recording showed its fullest second at 1.3 times the true rate once each flow was spread.
A record's start and end are the times of two of its packets, and spreading moves both inwards. If flows are cut at the same moments, their middles coincide. With three or four packets each, the middle has 1.5 times its share, and with `n` packets about `n / (n - 2)`.

## Options

Counting a packet at each end is exact for random arrivals. But counts are promised to be spread evenly, and flows that end together would become a burst. Caution can only remove a block, so that was measured, in a model of the detector.
These are the fullest spans as multiples of the true rate, with a mean of 2 to 26 packets in each of 3,000 flows. Nine tenths of a limit bear 1.11.

| caution for flows of 2 to 20 packets | the recording | cuts 1.1 to 2 s apart | 3 to 60 s apart |
| --- | --- | --- | --- |
| none | 1.30 | 1.31 | 1.53 |
| a quarter of the length, from a second | 1.00 | 1.14 | 1.09 |
| a third, from a second | 0.98 | 1.12 | 1.07 |
| **a quarter, from half a second** | **0.99** | **1.09** | **1.07** |
| a quarter, from 200 ms | 0.98 | 1.08 | 1.07 |

It is less above nine packets, and is rounded up to one of nine values, since alarms are summed by it. It applies only to a stream that has lately sent a flow of over a second.

## Cost

A weak flood in such flows needs a longer span, by a quarter to a half of a flow's length. All 27 staged floods at 1.25 to 2 times a limit are still blocked as their records arrive. The cost in processor time was not measured.
Windows still spread such flows evenly, and so swing around the true rate.

## What remains

An independent, model-run test showed two faults on real processes.

The longer span may need the router's next cut. In flows of 10 s and eight packets, 1.2 to 1.3 times a limit was blocked 10 s late, and 1.15 times 20 s late. Such floods of only 10 s were missed. Without the caution each took 0.2 s at most, as 1.5 times still does.
The caution stays, since without it a real probe with no fault got an innocent host blocked in 10 of 17 runs. Sparing flows that fill their whole timeout would mend the script, but random arrivals seldom make such flows, so that was not tried.

The caution was fitted to random arrivals. Senders that take turns, with two packets in each cut, heap up to twice the true rate. Five of six such hosts at 0.85 or 0.89 times were blocked. More caution would delay more floods.
