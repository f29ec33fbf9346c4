# A carrier's routine, checked by the manual

This was an independent, model-run check. The checker had written none of these features. It did write two of the repairs below, which are marked, and nobody else has reviewed those.

## The set-up

Sixteen real processes ran on loopback, as three machines in two sites: three controllers, three shards, two collectors and two simulated edges.
Two scripted IPFIX routers sampled 1 in 4,000 and exported to both collectors, and a third exported to one. Two customers had sixteen /24s each over all three shards, and a fourth was nested in the third.
Stand-ins took the calls for Slack and PagerDuty. The pages were read in Chromium, and the proxy was nginx with the manual's configuration.

These were development builds on a busy machine, so no deadline under 3 s was judged. Every job was last run on 4dce9f55, except where the table says that a step was run only earlier.

## What held

| job | what was done | result |
| --- | --- | --- |
| A total | 108 Gbit/s against 100, begun as the leader was killed, beside another customer at 95. | Two /24s had rules within 2 s, and the other customer had none. Earlier, 40 Gbit/s of NTP beside 72 of usual TCP blocked only flooded rows: three, and a fourth 3 s later. |
| Sync | Seventeen odd or faulty lists, a NetBox sample, and a prefix that left and came back during a failover. | Faulty lists were refused and made no plan. The prefix got its limit and its note back. The manual's two recipes passed their own tests earlier. |
| Incidents | A carpet moved every 3 s over 20 subnets, and the leader was killed halfway. | There was one incident and one page. A `hold` of 100 s ended 103 s after its pulse. Earlier, five incidents each closed and were resolved once. |
| Outbound and unlisted floods | 56 Gbit/s to no row and 3 Mpps outbound, beside traffic at 0.93 and 0.92 times those limits. | Each flood had its alert within 1.5 s of the leader's death, and the rest had none. Earlier, IPv6 and the top sources were right too. |
| Customers' tokens | 1,069 requests over every route, method and topic, while other customers' floods used protocols of their own. | No answer named another customer, its addresses or its protocols, except to repeat the request. The totals that were read were the customer's own. Expiry and nginx held, the first through a failover. Earlier, a prefix that changed hands showed none of its old traffic. |
| Drains | The leader and a site were drained, the next leader was killed, and the site was stopped under floods. | The lead moved, `status` had no problem, and floods were blocked. Drains that would lose a majority or a router were refused. |
| A period's report | The above, for one customer and for all. | The counts agreed with what was played. |
| Whom to call | A flood split 70 to 30 between the routers, with two MaxMind files from another program's writer. | Earlier runs gave 69 to 31 and 72 to 28. Markup in names stayed text. |

## What failed

| find | outcome |
| --- | --- |
| A total's rule was shown at 0.1 or 0.7 times its limit, and `preview` gave its peak as 0 pps. | Mended. |
| `explain` said nothing of an unlisted address's alert. | Mended. |
| Reports took an outbound flood for an attack on its sender. | Mended. |
| A drain quieted two alerts [for every cause](drains.md#which-alarms-are-expected). | Mended by the checker. With a site stopped, the new metrics stayed level until a router and an edge failed elsewhere. |
| A customer's token was refused its incidents, and its reports named routers. | Mended. |
| With such a token, the Incidents page threw an error and four commands could not read their answers. | Mended by the checker, and run again. |
| Outbound and unlisted alerts name no routers, and an unlisted one names only its subnet. | The manual now says so. |
| While a collector is stopped, a total's new rules record `≥ 1 s` and one second's volume for a flood of about 12 s. | [Mended](customer-totals.md#when-they-end). |
| An incident of 108 Gbit/s over a total shows a highest peak of 8 Gbit/s, which is that of one blocked target. | Open. |
| `customer_bps=0` beside `500k` is refused with an error about a comma. | Open. |
| `sync` takes `0.0.0.0/0` from a list with no warning. | Mended. Such a list is refused. |

## A test that failed once

The test of every route with a customer's token failed in one run after the last repair, and its message was not kept. Four more runs passed, and one was stopped after 70 s.
Reading it showed one way to fail by chance. Its three floods were equal, so the customer's count over three datagrams was the carrier's total over one. The floods now differ. That this was the cause is not shown.

## Not tried

Real routers and edges, random sampling, sFlow and flow caches under the new limits, a running NetBox or registry, the real Slack and PagerDuty, and a carrier's load. The alert rules were tried with `promtool`, and not in a running Prometheus.
