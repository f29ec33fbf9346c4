# An attack has a head in the log, and its record is the saved account

## The problem

0.5.0 listed ten known issues in [records](attack-records.md), and later tests found four more. They had two causes. Each controller
worked out for itself whose an attack was and when it ended, by comparing ledgers and from plans that it forgot after five
minutes. And the recorder added traffic up again, from windows and from a lossy copy of the edges' reports, with running sums that
controllers took from one another. A delayed report made 6 M drops of 5 M in three of four runs.

## The head

The ledger has a small head for each attack: its id, target, owner, the seconds that are its own, and the periods of its answers.

| question | chosen | left, and why |
| --- | --- | --- |
| Does an alert that gets a rule stay one attack? | No. Each rule or alert has one attack for each owner. | One attack would keep the alert's id, which a program could not use to withdraw the rule. Grouping is an incident's job. |
| When does a change of hands enter the ledger? | The head lists the coming owners as their plan commits. The first command after that second carries it out, and the leader proposes an empty one if none comes. | Making the next head at once, dated ahead, would have every reader ask whether it has begun, and must be undone if the rule ends first. |
| What becomes of an alert that a wider rule drops? | It stays, with that rule as its answer, and is not listed as unblocked. | Ending it is simpler, but loses which host was hit. |
| How does a reader find what is new? | Heads are kept by the serial number of their last change. | Comparing ledgers cost a pass over every rule each second. |

## The record

The recorder keeps only the set of seconds that it has yet to save, and reads them from the account as it saves or shows them.
Copies merge by narrowing each second's bounds. That cannot take a figure back, so a second is saved only once the ledger is known to be
current 3 s past it, or 8 s for a target that a narrower attack could still take traffic from. Each copy's sums are those of its own
curve, and a total is complete only if one copy has every second. Joining the complete seconds of copies whose sums were merged by
their maximum was how a short total came to be called complete.

Summing each second's least offered traffic looked like the natural volume, and is no lower bound. If routers export what they drop
and an edge posts four seconds late, those seconds count once as seen and once as dropped. The volume is therefore what was seen before
the detection, plus the larger of the two sums after it.

## What the counters cannot say

- A rule matches NTP and SYN, under limits of 50 kpps for the host and 20 kpps for SYNs. Its edges export no drops, and post 40 kpps
  for the whole target. That is a SYN flood at twice its limit, or NTP under the host's. The duration reads "5 to 60 s". The counter's bytes would
  settle it if each vector kept its size, but NTP packets can be as small as SYNs, so that would be a guess.
- Behind a rate limit, each of two edges passes up to 75 kpps. The routers export 150 kpps, and one drops 50. If it exports its drops, 150 kpps were
  sent, and otherwise 200. Each router's own seconds could settle that, but the account keeps only their sum. The load, the peak and the volume give both ends.

## A second collector doubled a peak

A record had once said 1.22 Mpps of a flood of 1 Mpps. A script that gives four routers a second collector in mid-flood showed it in ten of
ten runs, at up to 2 Mpps, on 0.5.0 and on the new account alike. So the guess that the recorder was at fault was wrong. A blocked flood
travels as totals that name no router, and these went on for up to two seconds.

| each step, on top of the last | runs over 1.1 Mpps | the worst |
| --- | --- | --- |
| A replica that knows of a second export refuses totals, and reads their seconds from the windows. | 1 of 8 | 1.15 |
| It learns of that from the first alarm, and not at its next tick. | 1 of 20, and 2 of 6 once the script staggered the templates | 1.39 |
| It also leaves out the records that the second collector held for a template, if a total may have their copies. | 0 of 12 | 1.008 |

## Checks and costs

Sieges hold every second of every record against the true traffic. 168 of them had 1,330 records and 155,817 seconds, and all bounds held.
That check was written with the new recorder and never ran on the old, so the scripts on records stay. With nested attacks counted twice and
rates summed as counts, it failed six seeds of six.

A soak had once seen records that were short and called complete after a cut among all controllers. Asked twice a second through such a cut,
0.5.0 was 19 to 20 s short in three of three runs. Searches now include the unsaved seconds, and lacked at most the newest 6 s in four of four.

With 100,000 attacks that were all read each second, the recorder held 43 MB. In 130 simulated seconds it took 35 s to read the account and
17 s to write. That was a development build on a machine at four times its cores' load, so the times are upper ends. Each attack is then saved
every 100 s in place of every 10. Taking 256 of them at once held the account for 45 ms, so it now takes 25.
