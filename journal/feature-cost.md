# What careful blocks cost the main job

Signatures, evidence, dual export and the filters on records were built together with the rest, so there is no
"before" to time. `experiments/without-careful-blocks.patch` takes them out of commit 1838fcc's path for each record:

- the class is the IP protocol alone, with no signature;
- no record is kept for a rule's ports, networks and routers;
- no source is tracked or sketched apart for dual export;
- no test of direction, interface or trusted source.

`floodwall bench --preset carrier --seconds 24`, three runs of each in turn, on an otherwise idle 32-core AMD EPYC
virtual machine. All six passed.

| | with | without |
| --- | --- | --- |
| time to block, p99 (ms) | 542, 546, 544 | 542, 541, 543 |
| cores | 11.23, 11.57, 11.72 | 9.88, 10.37, 10.96 |
| of which collectors | 5.27, 5.49, 5.63 | 4.63, 4.84, 5.05 |
| of which aggregators | 5.10, 5.19, 5.18 | 4.45, 4.67, 5.00 |
| memory (MiB) | 6,150, 6,098, 6,039 | 5,286, 5,193, 5,242 |
| delta bytes a record | 3.98 | 3.81 |

They cost 12% more CPU at the medians (14%, 12% and 7% pair by pair), 16% more memory, and no time to block that
three runs can show. The patch touches only collectors, yet aggregators saved nearly as much. Fewer classes make fewer
entries, and there are no sightings to merge; the two were not measured apart.

The benchmark has no trusted source and no router that exports twice, so this is the price of having those features, and
not of using them. Mutual TLS and the real edges were not taken out.
