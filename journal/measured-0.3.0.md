# Measurements of 0.3.0

These runs came before the alarm lane and the counting lane, so their costs are not those of today. The preset that they call `carrier` is now `tidy`.

**The measurements on this page come from separate machines:** virtual ones, with 2 to 8 AMD EPYC cores, most of them
running several nodes. Their processors differ in speed by up to two times, and their network is a tunnel that
uses their cores and is slower than a real one. CPU is that of the nodes' processes. Each column is one run.
Present figures are in [Performance](../docs/performance.md).

The load is IPFIX, with floods at twice the limit, which they cross 500 ms after they begin. There are 400
enforcers throughout. [`floodwall sim` and `bench`](../scenarios/README.md#several-machines) played and judged it, with
`--preset carrier`, and for ten times also `--routers 4000 --rate 120000000 --addresses 20000000`.
The build was commit a7bac21, and 1838fcc for export across a network.

## One site

The machines had 8 cores, and the routers shared their collectors'.

| | 1× | 10× |
| --- | --- | --- |
| records a second | 12 M | 120 M |
| addresses, customer rows | 2 M, 32,000 | 20 M, 201,000 |
| routers | 400 | 4,000 |
| collectors, shards | 60, 4 | 600, 44 |
| machines, and the busiest one's cores in use | 12, 5.0 | 79, 5.7 |
| seconds, floods | 70, 500 | 180, 1,000 |
| time to block, p50 and p99 (ms) | 543, 568 | **577, 607** |
| missed, false or over-wide blocks | 0 | 0 |
| complete windows | 62 of 62 | 172 of 172 |
| counts checked, and wrong | 1.4 M, 0 | 10.3 M, 0 |
| a whole breakdown, p50 and p99 (ms) | 58, 257 | 333, 1,524 |
| cores: aggregators | 4.1 | 69.3 |
| cores: collectors | 5.0 | 61.0 |
| cores: controllers, enforcers | 0.8, 2.4 | 1.7, 2.6 |
| µs of CPU a record | 1.03 | **1.12** |
| the same, collectors and aggregators only | 0.76 | 1.09 |
| busiest shard against the mean | 1.01 | 1.16 |
| messages a second | 50,000 | 1,013,000 |
| MB a second between nodes | 148 | 1,815 |
| connections: collector, aggregator, controller | 15, 65, 474 | 135, 605, 1,134 |
| largest, in MiB: collector, aggregator, controller | 54, 372, 405 | 127, 584, 2,703 |

Ten times meets its goals: every answer right, 750 ms at p99, and at most 1.3 times the CPU a record. It took 1.09
times. The 400 enforcers flatter that, as they cost the same at both sizes: collectors and aggregators alone took 1.43 times.

- The generators were up to 0.3 s late, and skipped two records in a million.
- When all 4,000 routers started in one instant, replicas dropped some deltas and had them resent. That was over within 12 s.
- With 50 dashboards open, a 45 s run took 147 cores and blocked within 622 ms at p99. Their data was up to 4.6 s old,
  which is close to the 5 s at which it is flagged as stale.
- No failure has been tried at this size, nor has more than one site.

[The journal](scale.md#ten-times) has the profile, and runs with other settings.

## Export across a network

The carrier's routers ran on 60 two-core machines of their own, and each collector on another in the same site. There
were three sites, with 80 ms round trips and 0.1% loss between them. Over 90 s at 12 M records a second, **all 82
windows were complete**, no count was wrong, and 700 floods were blocked in 579 ms at p50 and 610 ms at p99.

Each link carried about 8,000 datagrams a second. With fewer machines, and 19,000 or more on a link, this network lost
datagrams. Each window that lacked one was then partial, and named the router.

## Changing a live cluster

These runs were at 12 M records a second in three such sites, with the routers on their collectors' machines. The first
lasted 225 s. All its 2,000 floods were blocked, no count was wrong, and after each change every node reported the same
plan. All windows were complete, but for seven when a collector restarted.

| change | took | longest time to block |
| --- | --- | --- |
| reloading a file with a bad line | refused, naming the line | |
| reloading one with a new customer | 4 s | 646 ms |
| adding a collector, an enforcer and a shard | 4 s | 758 ms |
| retiring that collector and that enforcer | 4 s | 701 ms |
| replacing a dead machine that had five aggregators | 4 s, and 5 s for the new one to serve | 774 ms |
| restarting each controller | 1 to 2 s | 617 ms |
| restarting each of 15 aggregators | 2.7 to 5.1 s | 618 ms |
| restarting a collector | 0.3 s | 641 ms |
| restarting three enforcers, which installed their newest filters again | 0.3 s | 1,607 ms |

In a second run, each controller in turn and then a machine with four aggregators was cut off for 5 s. The slowest of
1,500 floods was blocked in 675 ms, and all 64 windows were complete.

**A customer's day of minutes** took 280 to 480 ms for a customer that had not been asked about, and 120 to 150 ms
again. The very first request took 790 ms, over the goal of 500. The replicas had just restarted with cold disk caches,
and carried no traffic. The day was one real minute, copied 1,440 times by `experiments/a-day-of-minutes.patch`.

## Three sites

[The black-box checker](../checker/README.md#on-several-machines) ran 12 M records a second in all four formats on nine
8-core machines, with 80 ms round trips and 0.1% loss between sites, and clocks up to 300 ms wrong. Routers shared their
collectors' machines. Times are to the slowest of nine of the 400 edges, over 31 minutes on six shards, with commit 3800d7b. All 18,012
floods were blocked in time, no block was false, and no complete or saved count was out of its bound. **The run failed all the same:**
one partial window was 0.01% above the truth.

| failure | time to block, p50 | p99 | longest | complete windows |
| --- | --- | --- | --- | --- |
| the whole run | 566 ms | 688 ms | 836 ms | 88% |
| none | 558 ms | 616 ms | 733 ms | 98% |
| one victim has 40% of the records (the other floods) | 555 ms | 583 ms | 588 ms | 100% |
| 293 random kills, pauses, cuts, lost and old disks and clock steps | 571 ms | 641 ms | 725 ms | 89% |
| power cut: a machine with a controller, two replicas and six collectors | 595 ms | 669 ms | 695 ms | none while it is down |
| a site cut off for 15 s (the other sites' edges) | 773 ms | 824 ms | 836 ms | 23 of 27, once mended |
| 20 operations a second on the disk of a controller's machine | 556 ms | 594 ms | 618 ms | 100% |
| a machine destroyed, and replaced 51 s later | 624 ms | 675 ms | 714 ms | none while it is down |

| role | cores in all | the busiest | the largest, in MiB, in each sixth of the run |
| --- | --- | --- | --- |
| collectors | 6.6 | 0.14 | 87, 96, 66, 64, 66, 64 |
| aggregators | 10.3 | 0.73 | 392, 424, 350, 327, 444, 365 |
| controllers | 1.8 | 0.65 | 349, 389, 418, 398, 423, 455 |
| enforcers | 3.6 | 0.02 | 24, 24, 25, 24, 24, 24 |

Faults restarted nodes throughout, so a slow leak could hide in those figures. Every node was back within 10 s.

Rules went 64 s after their floods at the median. A tenth took over 66 s, and up to 115 s, each with a controller's fault during its count: a
new leader goes by its own count, which may be younger.

That load touches most of its 2 M addresses every second, and **four shards are too few for it**. In 22 minutes on four, the busiest aggregator
averaged 0.90 of a core. Every answer was right and p99 was 807 ms, but shards were overloaded at times, and that
missed deadlines.

## What would limit 100 times

**This is an estimate.** Nothing of that size has run.

| limit | at 6,000 collectors and 440 shards | what it would take |
| --- | --- | --- |
| Messages grow as collectors times shards. | 80 M deltas a second, and 1,300 connections a collector | A tier in each site that adds deltas together. There is only [a measured sketch](topology.md) of one. |
| A prefix lives on one shard, and so on one thread. | A few million records a second over the hosts of one prefix | Splitting such a prefix into rows. |
| A controller adds up every shard's summary to answer a query. | 440 summaries a window, too slow for dashboards, and tens of GiB of cache | Answers worked out on the shards. |
| Every node holds every customer row. | 0.4 GiB a node at 2 M rows | Giving each node only the rows that it uses. |

## Export to two collectors

Measured with `floodwall bench` and `dual_export = true`, on a 32-vCPU AMD EPYC virtual machine that other
work kept fully busy:

| 8 routers, 50 floods at twice the limit | time to block, p50 | p99 |
| --- | --- | --- |
| `--kill collector-0`, which was being counted | 1,015 ms | 1,238 ms |
| `--kill collector-1` | 513 ms | 522 ms |

| 14 routers, 400,000 records/s | delta bytes a record | 2 collectors | 3 aggregators |
| --- | --- | --- | --- |
| one destination | 2.5 | 0.22 cores | 0.20 cores |
| two | 8.9 | 0.31 cores | 0.35 cores |

## Decoding

Measured on a 32-vCPU AMD EPYC virtual machine that other work kept fully busy.

| what | figure | command |
| --- | --- | --- |
| decoding a record | v5 4 to 6 ns; v9 and IPFIX 22 to 40 ns | `cargo bench -p floodwall-flow` |
| `decode --json`, 111,200 IPFIX records in 90,000 datagrams | 0.075 s; `tshark -T fields` takes 2.6 s | `time floodwall decode FILE --json` |

## Open dashboards

With 5,000 customers, 1,000 rules and 40,000 records a second, on a development build and a busy 32-core machine:

| viewers of one controller | its CPU, in cores | sent to each | oldest data |
| --- | --- | --- | --- |
| none | 0.04 | | |
| 1 | 0.09 | 83 kB/s | 1.17 s |
| 50, all on the first view | 0.10 | 83 kB/s | 1.19 s |
| 50, each on another customer | 0.31 | 4 kB/s | 1.21 s |

## An nftables edge

With 1,000 rules, adding one took about 45 ms, and reading the table each second took 6% of a core
(`experiments/rule_lifetimes.py` with `nftables:1:1000`, AMD EPYC).

## The gaps that were known

In the latest simulator runs, none of 9,000 new storms failed, but 1 of 10,000
ordinary seeds and 1 of 1,000 aimed at the collectors did. All 100 black-box scenarios passed. The half-hour soak at the carrier load
failed: it missed no deadline, but one `partial` window was above the truth. A soak on four shards, which are too few, failed on
deadlines. These cases were open:

| guarantee | what can happen | when |
| --- | --- | --- |
| P4 | An unsettled minute is a 503, although every majority holds. | All replicas of a shard are short of processor time, as they were at moments at the carrier load on four shards. |
| recovery | A restarted replica takes over 10 s to serve: 14 and 15 s in the latest soak, and up to 37 s in earlier ones. | Its machine is starved, or its shard is near a whole core, as at the carrier load on four shards. It is slowest beside a dead sibling, when it must copy everything first. |
| P2, P3 | Undisturbed windows stay `partial`, and rules end late: in the latest soak 8 windows, and 107 of 12,508 rules by up to a minute. | A shard is near a whole core, as at the carrier load on four shards. See deployment. |
| P1 | A block may take up to 3.8 s. | All replicas of a shard have half the processor time that they need. Since they put proofs before unsettled answers, two runs have kept to 3 s, which is too few to close this. |
| P3 | A rule ends only a minute after a dead machine is back, or ten minutes late. | An enforcer died as the rule began, and the flood left the export within about five seconds, or came as long flow records. |
