# Commands on a large plan

`experiments/command_times.py` times each command on a running cluster with 500,000 rows and one saved minute. A month of minutes [was timed before](a-month.md), with a small plan, and the two have not been timed together.

These are two runs on two cores of a crowded machine, so the processor time in the command itself is the steadier figure.

| command | seconds | of which in the command |
| --- | --- | --- |
| `status`, `top`, `explain`, `describe`, `rules`, `plan`, `plan show`, `report`, `export` | under 0.8 | under 0.1 |
| `customer show`, with 50,000 rows | 0.9, 1.1 | 0.2 |
| `check` | 2.2, 3.5 | 1.5, 1.7 |
| `plan diff` | 4.9, 4.7 | 1.5 |
| `preview` | 9.6, 6.4 | 1.9, 1.6 |
| `suggest` (one run) | 8.9 | 0.1 |
| `backup` (one run) | 16 | 9.2 |
| `sync` of one new prefix | 25, 28 | 10.2, 10.9 |
| `reload` of every row | 26, 24 | 9.1, 7.0 |

The worst was the folder's own bookkeeping. To tell an older copy from an edit, a pull made a map of every row's cells, for both versions of the file and again afterwards. That was 90% of `sync`'s time in the command, and 63% of `reload`'s. It now makes cells only for the lines that differ, or for the rows that earlier pulls have changed. [Afterwards](final-check-0.8.0.md#scripts-and-upgrades), on eight quiet cores, `sync` took 10.7 s and `reload` 15.5 s. The change's own gain shows in their time in the command, which was 2.1 and 2.0 s.
