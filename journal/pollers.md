# Counters from several pollers

## The problem

Operators post a BGP edge's drop counters, often with one program for each router. The enforcer took all posts for one series, so each covered the time since the post before it, whoever had made that. Eight pollers with 300 ms of jitter had a flood of 1.7 Mpps recorded at over 3 Mpps and blackholed. And any one post marked the second as counted, so the death of the poller that carried a flood looked like the flood's end.

## What cannot be told apart

A post did not say whose it was.

- One poller that posts eight times a second under a pulsing flood can send the same bodies at the same times as eight late pollers under a steady one. The first has a higher peak.
- Pollers of which one dies in mid-flood can send the same as pollers whose flood ends while their loops slow by one poller's share. They can also send the same as one program that makes a request for each router with drops, when one router's drops end. The first are owed a hold, and the others an end. The rule is held, which is the safe side (`a_program_that_posts_less_while_other_drops_go_on_is_taken_for_two_of_which_one_has_stopped`).
- That program sends two requests with drops each second, and one empty list once the flood is over. Two pollers send the same if one dies just as the last of the other's drops end. Here too the rule is held (`a_poller_that_dies_just_as_the_other_drops_end_holds_rules`), so such a program needs a name for its rules to end on time. At an edge that exports its drops, the count is taken for complete again, or that program would never prove a miss after its first flood. If a poller did die just then, its rule is widened.
- At an edge that exports its drops, a router that has never had a poller looks like a filter that misses. So does one whose poller had been gone for ten minutes when the enforcer restarted, which is how a poller is retired. The rule is widened.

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

At first an unnamed series had lost a poller if its posts were fewer for 30 s, by half a poller's and by a twentieth. The twentieth allowed for pollers that post together and fall into one five-second stretch or the next as a body. It hid a death among more than 15 to 21 pollers, depending on their jitter.

Each post now counts evenly over the second after it, so a stretch has the same count at any phase, and the twentieth is gone. `pollers::tests` finds one death among 2 to 50 pollers with up to 300 ms of jitter and no false alarm, and among 400 that post together. The price is that thirty loops which slow by a sixtieth hold their rules for ten minutes.

## When a count is complete

A count is complete while every poller that the enforcer knows of is posting. Only a complete count proves a miss, and one short stretch is enough to doubt it. For quiet, an unnamed poller may be away for 30 s, since on its return it posts what it dropped meanwhile. After ten minutes a poller holds no rule, as promised, but its drops are no better known, so it still forbids a miss.

| how to know the pollers after a restart | outcome |
| --- | --- |
| Hold every older rule for ten minutes. | Every restart would make rules late. Not built. |
| Believe only named pollers for a miss. | A lone unnamed poller's zeros would widen nothing. Not built. |
| Save them on the enforcer's disk. | Chosen. It survives a restart of the whole cluster. |
| Report their number, and have controllers doubt a new life that knows fewer. | Chosen too, for an old or empty disk. It lasts ten minutes. |

## One program that posts less

A program may make a request for each router that has drops, and one empty request if none has. Its flood's own end then makes its posts fewer, which [held the rule](bugs/fewer-posts-held-a-rule.md). Only the last option was built.

| option | why not |
| --- | --- |
| Count posts that come together as one. | Pollers that all post on the second would be one, and a death would go unnoticed. |
| Always count a second's posts with drops as one. | A death would go unnoticed whenever every router has some drops. |
| Count pollers only by their empty lists before the flood. | One that starts in mid-flood would never be missed. |
| Count a second's posts with drops as one, once all drops have ended and nothing shows a death. | It decides whether a count is complete. It once released holds too, which [ended a rule in mid-flood](bugs/poller-died-as-drops-ended.md). |

Two things show a death. Empty lists come from fewer pollers than there surely were, which is those with empty lists and one more for any drops. Or posts were lacking before the drops ended, and no earlier time without drops had counted the pollers.

Where those signs are wrong, one program and several send [the same posts](#what-cannot-be-told-apart).
