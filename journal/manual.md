# A manual by tasks

## The problem

The manual of 0.3.0 had 30,000 words, and grew to about 33,000 with the new features. It restated the code threshold by threshold, and had no page on backups,
rotating keys or finding a fault. It now has about 15,500 words besides the performance page and is ordered by what an operator does.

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
