# A manual by tasks

## The problem

The manual of 0.3.0 had 30,000 words, and grew to about 33,000 with the new features. It restated the code threshold by threshold, and had no page on backups,
rotating keys or finding a fault. It now has about 15,400 words besides the performance page and is ordered by what an operator does.

Thresholds that an operator cannot act on stay in the code, beside their constants. The OpenAPI document and `/metrics` describe their own fields, so the manual no
longer lists them. Pages for developers moved beside their code, and the runs on separate machines moved to [a journal entry](measured-0.3.0.md).

## Following it on a running cluster

Each task was done with the manual's own commands and files. The routers were a NetFlow v5 sender that sampled at random, and softflowd. The edges were GoBGP with BIRD, and
nftables. Three bundles ran on three loopback addresses. systemd, HTTPS between machines, hardware routers and the real Slack and PagerDuty were not used.

| what went wrong | mended in |
| --- | --- |
| A flood of 40 Gbit/s ended in Slack and PagerDuty with "peak 1.62 Gbps", the rate at which it was proved. | The code: the last message now reads the attack's record. |
| With the manual's BIRD file, a diversion's /24 was an unreachable route, since nothing routed its next hop. | The manual. |
| A diverted rule was held for 30 minutes although `exports_discarded` was set. It also needs `exports_diverted`. | The manual. |
| A step up took five seconds, where the manual said three. | The manual. |
| Nothing said that a hook or an edge reaches a machine's bundle only by a reload. | The manual. |
| After `token --renew` the command line failed until two of the three controllers had restarted. | The manual, which says to use a named token meanwhile. |
| After `sim`, its 16 routers made `status` fail as silent. | The manual. |
| Alerts kept their old limit and reason for a minute after the limits were raised. | The manual. |

Alert only, learn, preview and go live ended with no block for a 5 Gbit/s cache, a 15 Gbit/s /24 and an idle row, and a 4 s flood of 60 Gbit/s was named and not learned.
A restore from one controller's and one aggregator's folder brought back the rule, the plans, the named token and both saved minutes. Restoring only the controllers, from
a backup or from nothing, worked beside nodes that had kept newer disks.

## With 200,000 rows

One run of a release build, with nine nodes on a 32-core machine whose load average was over 40. About six minutes were saved, so this does not time a week or a month.

| command | seconds |
| --- | --- |
| `check`; `plan show`; `plan diff` with every row changed | 0.6; 0.3; 1.4 |
| `suggest --write`; `preview` | 2.3; 1.1 |
| `reload`; `plan go-live`; `customer set` | 16 to 17, nearly all of it the wait for the plan's first second |
| `attacks`, `attacks report`, `export --summary`, `token add`, `token revoke`, `audit` | 0.2 to 0.3 each |

Slack and PagerDuty were timed afterwards, in one run with 200,000 customer rows. Both stand-ins had their message 0.58 s after the onset of a flood at twice its limit.

## Read by a newcomer

The manual was then followed from nothing, with no knowledge of the code, on a debug build of 14f3634. Afterwards its sentences were checked against the code.
Three machines were network namespaces that spoke HTTPS to each other. The edges were nftables on forwarded traffic, and GoBGP 3 with BIRD, from the manual's own files.

Every task could be finished: a cluster on one machine and on three, routers, both edges, escalation, the first week, each command of an attack and afterwards, hooks, Prometheus, both restores,
the upgrade from 0.3.0 with a flood running, both rotations, and adding, retiring and replacing nodes. No route, parameter, field or flag of 0.3.0 has gone, and only the three metrics that the changelog names.

Not tried: the Debian package and systemd, `rsync`, `tcpdump`, the dashboard beyond its first screen, hardware routers, the real Slack and PagerDuty, and more than minutes of traffic to learn from.

| the product was wrong | how it showed |
| --- | --- |
| The guard against one turn too many of an sFlow timer went by slices of 50 ms, and the detector by slices of 25. At some phases a correction of 1 ms still put 1.25 seconds of traffic into a span. | Two constants were named `SLICE_MS`. The tests' model of the detector had the old length too, so they passed. |
| `explain` named a cut row's home shard for every address. | Two addresses in neighbouring pieces got the same shard. |
| `ws_discovery` was shown as `wsdiscovery`, which no command takes. | The manual's name was typed, and another came back. |

| the manual was false | what is true |
| --- | --- |
| Each row belongs to one shard. | A heavy row is cut into pieces. |
| Raw records never leave their collector. | Signs are single samples. |
| The source is checked in `collector/src/intake.rs`. | `exporters` checks it. |
| A collector sends an alarm at least ten times a second. | It does so only when it has something new. |
| It keeps its samples for eleven seconds or more. | It keeps no more than four million. |
| A watch starts with the last four seconds. | It reaches back to when the target became warm, if that is earlier. |
| A rule matches every kind of traffic that has risen. | It stops taking kinds when the rest has not risen, and may wait 750 ms. |
| A dead collector holds only the rules whose floods came through it. | After all replicas had restarted, a silent router held a rule whose flood it never carried. |
| Delayed floods are blocked when their records arrive. | A delay that looks like a step caps the evidence first. |
| A delay of over 20 s is taken for a clock error. | Only a level one is. |
| Point a router at the address that `nodes` shows. | After the manual's own edit to `listen`, that is 127.0.0.1. |
| A starved replica's health says `behind`. | `/healthz` says `ok`. Only `status --json` has the word. |
| The leader never moves a target that has a rule. | A rule that starts while the move is on its way moves with it. |

The reader also had to guess what `$ENFORCER` and `$CONTROLLER` were, which the folder's second token was, that an edge's settings need a reload before the restart, and that `retired` refuses a router's datagrams.
With the manual's softflowd line on a nearly idle link, records were up to 5.1 s late, and `status` said so. A flood there was stopped in about 2 s.

A second reading, of 8b0021f, covered the sentences that had changed and those that later commits could have outdated. The upgrade, a mixed flood on a cut row, and a restore were run again.
It found two sentences too strong. A failover can delay a block by the moment for which a follower holds its filter, and a starved replica also puts off minutes and leaves questions to its siblings.

A third reading, of ba641e7, compared the figures, the assumptions and gaps, the table of flow fields and the security page with the code and this journal, and ran nothing.
It mended the order in which addresses, times and packet reports are read, what needs no token, what an aggregator's counts can do to the plan, how silent edges hold a rule, and a rate of innocent protocols that the journal's table did not show.

## Cut again, and sorted by task

The manual grew back to about 44,000 words, because each fix added a sentence about the case that it had mended. Changes and tokens were hidden in "The first week", drains in the page on sizing, and escalation at the end of the page on edges.

Each sentence was put to one question: does an operator see this, or act on it? If so it stayed. If only a developer needs it, it went to a short note in `docs/internals/`. Otherwise it was deleted, since a test holds the behaviour. Pairs of situations that send the same bytes stayed with the setting that avoids them, and so did measured rates of mistakes. A script compared the code blocks and the quoted names before and after, to show that no command was lost.

The manual now has about 31,600 words. The notes have about 3,800, of which 2,000 are the architecture and the guide to the tests, which were moved whole. The advice on an aggregator's disk is worked out from [a measured minute and a day's index](minutes.md#compression), and no month was measured.

The tutorial was then typed into network namespaces. Every command worked, but nothing said what they should print. Its last step showed a fault in the product. After the flood stopped, every window behind pmacct's sFlow could stay partial as `delayed`, which held the rule. That happened in four runs of six, and in two of three with 0.7.0, all on a crowded machine. The one such run that was followed until its windows recovered took about 110 s. The cause was not found.
