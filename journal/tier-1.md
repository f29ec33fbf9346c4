# A tier-1's worst hour

## The load

`--preset tier-1` is [the scenario](../scenarios/tier-1.toml) for the whole of the target. Four things had to change before it could be played and judged.

| what was in the way | what was done |
| --- | --- |
| A table of 128 M addresses would take 650 MB in every process that plays routers. | The busiest four million of a family keep their ranks. The rest of the Zipf weight, about a sixth, goes evenly to all addresses, which are computed. That is harder on a cache than a true tail. |
| Drops went to one edge, which hid what 2,000 edges' reports cost. | Every edge is told its share of every flood, once a second. |
| One watcher would have to fetch 2,000 listings of 3,000 filters, which is gigabytes a minute. | Each machine lists its own edges, and keeps only the first and the last to install each rule. |
| A storm under a short budget was owed nothing. | Each victim of a pulse must be stopped within 3 s by any filter around it, with no gap until its flood ends. |

A pulse is timed at one polled edge, plus the time that its filter took to reach the last of the others. A filter that is replaced before any listing is taken to have reached them as soon as that one.

## The question for separate machines

One machine holds about a tenth of this load, and most of what is in doubt grows faster than the load does: connections go with collectors times replicas, reports with edges times rules, and the plan's cost with nodes times rows. So only the whole size can show which of them breaks first.

The nodes need about 100 cores at the surge, their routers 25, and the edges 40. With room for the network's own work, that is 37 machines of eight cores: one watcher, twelve for the controllers and replicas in three sites, and four in each of six sites for collectors and edges.
