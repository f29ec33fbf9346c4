# Adding up the edges' reports

## The problem

A flood that enters everywhere has a line in every edge's report, each second, and each report went to every controller. A line cost a controller 0.9 µs and 49 bytes, and its queue holds a million. So controllers shed reports from 450 edges with 2,600 filters on, and a shed second holds its rules. 2,000 edges send 5.2 M lines a second. The benchmark hid this, since it posted drops to one edge only.

## Who adds up

These were weighed on paper, and only the last was built.

| adder | for | against |
| --- | --- | --- |
| Two enforcers in each site | It uses no other role's machine. | Enforcers would need a listening port, and the plan their sites. An enforcer could speak for others, and so end a rule. |
| The nearest controller | It needs no new connection. | Half of all lines still cross between sites, and land on the machine that blocks wait for. |
| Nobody, with packed lines | It is the least code. | Every line still goes to every controller: about 90 MB a second between sites. |
| A replica in the edge's site | It already listens, and is already trusted to call a flood quiet. The site is in the edge's own files, so nothing is configured and no stored type changes. | Its machine pays for the lines, and edges must reach its port. |

Two sums that overlap cannot be merged. One way out is to send every report to two adders and take one of the two sums, which doubles the cost and still fails when each has missed another edge. Instead the replica keeps nothing, a controller takes a sum only if it has none of its edges' seconds, and whatever is lacking is asked for again, as it already was. A lost replica then costs seconds, and no count.

Each edge's running total for each rule cannot be added up. Those take turns by target, 25,000 a second, and go at once when a filter is removed. A rule's overall count is the larger of their sum and the sum of its seconds, so it does not lag.

## What failed

- **Calling the replica when it is first needed.** That saved an idle connection, and put every handshake into the first seconds of a storm. With 400 edges on four crowded cores, the calls timed out after 1.5 s and began again, and the edges fell back to reporting directly. Each controller shed 819,000 lines a second, and replicas spent half their time in handshakes. In the first whole tier-1 the sums went mostly unused too. Edges now connect as they start, and their patience grows with their reports.
- **Sending provisional filters' lines directly.** They seemed few. But a late commit makes them all the lines, and those delay the commit further. They now go in the sums.
- **Counting a rule's seconds before the rule is known.** A dismissed filter has the id of the next rule, whose count then had its drops. An existing test caught it.
- **A late line on a cover that has no rule scanned every target,** to find the rules inside it. In the second whole tier-1 that was a controller's top function, and lateness made every line late. The rules now have an ordered index. That has not been played at that size again.

## Measured

One idle machine with 32 AMD EPYC cores ran 8bdd8ff4, built without LTO, with one shard and 2,600 rules. Every edge was posted drops for every rule once a second. Each row is one run of 20 s.

| edges | lines a second | shed | a controller: cores, MB a second, MiB | three replicas: cores, MB a second | an edge: cores | other floods, p50 and longest of 40 (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 2.6 M | none | 0.60, 4.2, 311 | 0.9, 105 | 0.006 | 527, 550 |
| 2,000 | 5.2 M | none | 0.84, 7.1, 619 | 1.5, 210 | 0.006 | 547, 752 |

A line costs a replica about 0.22 µs and 40 bytes. The 2,600 floods themselves, which began together, took up to 1.1 s with 1,000 edges and 4.8 s with 2,000.

## What remains

- An attack's record names every edge that dropped any of it, so with 2,000 edges each is about 60 kB before compression, and is written whole each minute.
- A line is postcard's plain form. A packed one could take half the bytes and time.
- A site with no replica sends its lines to another site.
