# Incidents, and a hold for each row

## The problem

A carpet that moved every 3 s made 20 attacks in a minute, and so 20 pages and 20 reports. A flood that pulsed every 90 s lost its rule between pulses.

## Where an incident is decided

| option | why not, or why |
| --- | --- |
| Each reader groups the records by their times. | It needs no state. But a late record can join two groups, so an id could change after it has been paged. |
| The hooks group what they send. | A failover forgets it, and the report would have to do it again. |
| **The ledger gives each attack its customer's open incident.** | Chosen. A rule's first event has the id, and every controller agrees. |

An incident closes by the time of a command, which the leader proposes if no other comes. With a timer in the hooks, a page could be resolved
while an attack that was decided just in time was still being committed. An id is the millisecond of its beginning, so a restore reuses none, and a search knows where to stop.

An attack whose target changes hands goes on in the new owner's incident. Records from earlier releases are grouped once, as they are converted.
Their rules in force are left out of the ledger's incidents, so that each page which was opened for one is resolved under its old key.

## What would swallow a page

While an incident is open, its customer's new floods page nobody. The first design put every rule in an incident, and one operator's block with no end would then have silenced a customer for good.
So such a rule is in none, and one that an operator takes over holds its incident only while it has matches for a flood.

An alert that never ended had the same effect, and a customer who is always over a built-in limit has such an alert.

| option | why, or why not |
| --- | --- |
| Send the incident's page again for a later block. | PagerDuty takes a repeated key for an update, and wakes nobody. Not built. |
| Close an incident that has had only alerts for five minutes. | That resolves the page of a flood which is still not blocked. Not built. |
| **Leave it paged, and begin another.** | Chosen. A rule joins an incident that has a rule, had one within five minutes, or is no older than that. An alert also joins within five minutes of another's start or end, so one that keeps coming back is still one page. |

## What people are told

| question | chosen | left, and why |
| --- | --- | --- |
| When is the page resolved? | When the incident closes. | At its last attack's end, each pulse would page again. |
| And if an operator withdraws the last rule? | After 5 s with no new attack, since somebody has dealt with it. A later attack of the same incident pages again. | At once, a flood that went on would page a second later through its alert. |
| Is the page updated? | Only as the incident gets graver, which is twice at most. | An update for each attack would spend PagerDuty's 120 events a minute on one customer. |
| How does Slack hear of the close? | By the same record of calls as PagerDuty, 50 to a message. | An event for it would reach JSON hooks too, or leave gaps in their sequence. |

JSON hooks and scripts that ban get the same events as before.

## The hold

A row's `hold` takes the place of the 60 s, and a flood that returns still doubles it up to 480 s. A reload changes the hold of the rules in force, since that is when an operator wants it, and sends nothing to the edges.
The wait before a filter is lifted to look was 30 holds, and was capped at four hours only from the second look. A hold of an hour would have made the first 30 hours, so the cap now applies at once.

The simulator has sieges of 320 s in which six hosts get three pulses each, 68 to 88 s apart, under holds of 75 to 90 s. Nodes fail in the first pause, and a controller around the second pulse.
Each end is judged by the true traffic. Every siege also checks that each customer has one incident of its own.
