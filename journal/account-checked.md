# The account against known floods

This is a test from outside of what the manual promises about attacks' figures and rules' ends. It used a debug build of 8 January, 14:15, on real processes on one machine.

## What was played

Two IPFIX routers at 1 in 1,000 each had a collector and an edge, and carried half of everything. They gave both of a flow's times, dropped only what their edge's `matches` hit, and counted the truth for each second. Counters were posted once a second.
The limits were 100 kpps for a host, 400 kpps for a subnet and, in four rows, 40 kpps of SYN. The floods were evenly paced, at 80 to 800 kpps, and lasted up to 40 s.

Each run made 14 records:

- NTP, SYN and DNS overlapped on a web server. NTP ended long before SYN on a second host, and SYN gave way to UDP on a third.
- One game server's flood changed its shape twice, and another got UDP and SYN at once. A DNS server's flood imitated its clients.
- A host's flood began inside a carpet, and another carpet began around a host's flood.
- One flood came in two pulses, one was rate-limited, and one only raised an alert. An operator blocked a service for 20 s.

| run | the edges' drops | nodes killed, with seconds from the onset |
| --- | --- | --- |
| 1 | exported | none |
| 2 | posted | none |
| 3 | hidden | none |
| 4 | posted | The leader from 9 to 26, and a replica from 14 to 45. |
| 5 | exported | The leader at 9 and a replica at 19, for good. |
| 6 | exported and posted | The leader from 75 to 80. |
| 7 | posted | The leader from -0.1 to 30, and an enforcer from 12 to 22. |
| 8 | exported | The leader from 0.3 to 30, and a collector from 12 to 22. |
| 9 | exported by one edge, and posted by the other | none |

Runs 2, 4 and 6 had simulated edges, and the others had GoBGP. Each was played once, and the routers never fell more than 60 ms behind.

## Promises and results

| promise | result |
| --- | --- |
| A rule ends about 63 s after its flood, and never early. | It held, at 62.6 to 64.5 s. After an enforcer or a collector was lost, the count began on its return, and the latest end was at 79.4 s. Behind hidden drops every automatic rule still stood at 112 s, and said why. |
| An operator's order ends on time. | It held, to within 0.6 s. |
| The API, the command line, the report and the dashboard agree. | It held for the peak, volume, drops, duration and marks of all 126 records. All running controllers gave the same totals. |
| Peaks, volumes, durations and vectors are the truth. | They were exact behind exporting edges, in run 5 too. They failed behind posted drops, as listed below. |
| Posted drops add up, for the rule and for each edge. | They were exact, through failovers too. The killed enforcer lost about a second of them, and its records said so. |
| Each packet is in one record. | It held for both carpets and their hosts. |
| A marked figure is a true bound, and what is missing gives a mark. | Runs 3, 7 and 8 marked every record that lacked something. One marked volume was above the truth, since it held the service that was dropped after the flood. A rate limit's lower bounds were up to 0.4% too high. |
| The live traffic is the truth, or its bounds hold the truth. | It held, against the truth of the last seven seconds and to within 7%, except in one early reading of the operator's block behind posted drops (at most 50 kpps for 60). |
| `collateral` and `separable` are right. | They held: 0 where no usual packet was dropped, and 1 and false for the imitation. |
| A report leaves out comments and routers' addresses. | It held in runs 1 to 3, where it was checked. |
| Nothing unknown is shown as zero. | It held behind hidden drops, and failed behind exporting edges. |
| `preview` lists a flood or says that it cannot tell, and `suggest` leaves attacks out. | Both held behind exporting edges, and failed behind others. |

## What was wrong

Each of these became a known issue. The first four have a script in `regressions/edges`, which was wrong on this build and right with `--control`.

1. An edge that exports and posts nothing was said to have dropped 0 packets, of up to 31.6 million.
2. A peak was the lower bound with no mark: 280 kpps for 340 where a fingerprint spared the service, and 230 for 430 in run 9. The live figure had both ends.
3. An attack's sources were the clients that its filter spared. They had packets of 142 bytes on average, and the flood's had 1,400.
4. Behind hidden drops, `preview` with a limit of 200 kpps had no line for most floods of 270 to 430 kpps.
5. Behind posted drops, volumes were off by up to 23% either way with no mark, and most durations were a second too long.
6. A timeline's "peaked at" counted only the drops.
7. `suggest` learned 0 pps for a service of 30 kpps, from a minute in which its rule dropped all of it.

Since then, 1, 3 and 6 have been mended, and so have 2 and 5 where a filter spares much: those figures now have two ends. The first three scripts are right.
In 3 the tables are now empty, since the export showed no second of the flood. Where routers both export and post, 2 of 14 exact records became ranges whose lower end is the truth.

The comparison raised two false alarms: it took the edges of run 9 for posting ones, and dated one live reading in run 5 by its request, which had waited for a leader.
The first version of the script for `preview` did not wait for a saved minute, so its wrong answer and its control differed in two ways. It now waits.

## What was not tested

The runs had no nftables edge, IPv6, sFlow, flow cache, random sampling, cover, escalation, change of owner or hook. None lasted until a filter was lifted to look, or had a flood return after its rule's end. The load was about 4,500 records a second.
