# Counters from several pollers

## The problem

Operators post a BGP edge's drop counters, often with one program for each router. The enforcer took all posts for one series, so each covered the time since the post before it, whoever had made that. Eight pollers with 300 ms of jitter had a flood of 1.7 Mpps recorded at over 3 Mpps and blackholed. And any one post marked the second as counted, so the death of the poller that carried a flood looked like the flood's end.

## What cannot be told apart

A post did not say whose it was.

- One poller that posts eight times a second under a pulsing flood can send the same bodies at the same times as eight late pollers under a steady one. The first has a higher peak.
- Pollers of which one dies in mid-flood can send the same as pollers whose flood ends while their loops slow by one poller's share. The first are owed a hold, and the second an end, so any choice fails one of them.

## Options

Only the last was built. The others were judged on paper.

| option | why not |
| --- | --- |
| Require a name in each post. | Programs that follow the manual of 0.6.0 would break. |
| Spread every post over one second. | A one-second pulse from one fast poller would read a quarter low, and could let a rule end early. |
| Take a mean over several seconds. | That dilutes pulses likewise. |
| Keep a series for each name or address, and give bounds where a series may be several pollers'. | It was chosen. |

Of an unnamed series, only so much is sure as holds for any number of pollers: the slowest pace within the span, or the sum over up to 20 s, less its largest post, divided by that time and 1.5 s more. The upper end spreads a post back to the last one of its own size. With six mixes of 1 to 40 pollers and 300 ms of jitter, `meter::tests` holds the lower end between 0.7 and 1.15 times the truth for ten minutes. So it is not a strict bound, but it stays under the 1.18 that would blackhole a flood at 0.85 times its size. With one busy poller among eight and 150 ms of jitter, the upper end is under 1.3 times the truth.

A simulated edge reports for itself, so it keeps one exact series.

## Many unnamed pollers

An unnamed series has lost a poller if its posts have been fewer for 30 s, by half a poller's and by a twentieth. `pollers::tests` shows that for 2 to 12 pollers. One run of the same posts for 2 to 40 pollers noticed the loss for every count up to 21 with no jitter, up to 17 with 150 ms, and up to 15 with 300 ms. It noticed none above 21.

So twenty punctual pollers that slow by a twentieth hold their rules, though these should end. Of thirty, one can die unnoticed, and on real processes its rule then ended in mid-flood. That is the unsafe side, and it is an open bug. Without the twentieth, thirty loops that drift by a sixtieth would hold every rule of their edge for ten minutes. That was not tried. Names avoid both faults.

## One program that posts less

A program may make a request for each router that has drops, and one empty request if none has. Its flood's own end then makes its posts fewer, which [held the rule](bugs/fewer-posts-held-a-rule.md). Only the last option was built.

| option | why not |
| --- | --- |
| Count posts that come together as one. | Pollers that all post on the second would be one, and a death would go unnoticed. |
| Always count a second's posts with drops as one. | A death would go unnoticed whenever every router has some drops. |
| Count pollers only by their empty lists before the flood. | One that starts in mid-flood would never be missed. |
| Count a second's posts with drops as one, once all drops have ended and nothing shows a death. | It was chosen. |

Two things show a death. Empty lists come from fewer pollers than there surely were, which is those with empty lists and one more for any drops. Or posts were lacking before the drops ended, and no earlier time without drops had counted the pollers.

Three cases remain, in each of which one program and several can send the same posts.

- A program that posts less while other drops go on, or that slows down, holds its edge's rules for up to ten minutes.
- So does one whose routers' drops end over ten seconds apart, if it has had no ten seconds without drops in the last ten minutes.
- A poller's death is missed if it had never been counted without drops, another poller had drops too, and those have all ended. If none had been counted, the death must also be within 15 s of that end.
