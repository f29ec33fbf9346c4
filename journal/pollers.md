# Counters from several pollers

## The problem

Operators post a BGP edge's drop counters, often with one program for each router. The enforcer took all posts for one series, so each covered the time since the post before it, whoever had made that. Eight pollers with 300 ms of jitter had a flood of 1.7 Mpps recorded at over 3 Mpps and blackholed. And any one post marked the second as counted, so the death of the poller that carried a flood looked like the flood's end.

## What cannot be told apart

A post did not say whose it was.

- One poller that posts eight times a second under a pulsing flood can send the same bodies at the same times as eight late pollers under a steady one. The first has a higher peak.
- Twenty pollers of which one dies in mid-flood can send the same as twenty whose flood ends while their loops slow by a twentieth. The second is owed its end.

## Options

Only the last was built. The others were judged on paper.

| option | why not |
| --- | --- |
| Require a name in each post. | Programs that follow the manual of 0.6.0 would break. |
| Spread every post over one second. | A one-second pulse from one fast poller would read a quarter low, and could let a rule end early. |
| Take a mean over several seconds. | That dilutes pulses likewise. |
| Keep a series for each name or address, and give bounds where a series may be several pollers'. | It was chosen. |

Of an unnamed series, only so much is sure as holds for any number of pollers: the slowest pace within the span, or the sum over up to 20 s, less its largest post, divided by that time and 1.5 s more. The upper end spreads a post back to the last one of its own size. With six mixes of 1 to 40 pollers and 300 ms of jitter, `meter::tests` holds the lower end between 0.7 and 1.15 times the truth for ten minutes. So it is not a strict bound, but it stays under the 1.18 that would blackhole a flood at 0.85 times its size. With one busy poller among eight and 150 ms of jitter, the upper end is under 1.3 times the truth.

An unnamed series has lost a poller if its posts have been fewer for 30 s, by half a poller's and by a twentieth. `pollers::tests` shows that for 2 to 12 pollers. The cost is that one unnamed program which slows down by that much holds its edge's rules for up to ten minutes.

A simulated edge reports for itself, so it keeps one exact series.
