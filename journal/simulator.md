# The seeded simulator, and what it found

## The decision: real drivers on one paused runtime

The promises concern several roles at once, and each role's own tests replace its neighbours with scripts. So the
simulator runs the same `run` functions as the binary, and replaces only sockets, files and oscillators. Calling the
cores directly would be cheaper, but would leave out Raft, reconnection and the drivers. A runtime for each node
would pause Raft's tasks too, but every runtime would have to be stepped every few milliseconds. Neither was built.

The price is CPU. A seed is about 135 simulated seconds and costs 2.3 to 3 CPU-seconds on a heavily loaded 32-vCPU
machine; the aim was 1. The profile is flat: tokio 17%, the allocator and copying 12%, the aggregator 8%, the
transport 6%, and no function above 3.2%. It is the nodes' own timers. Turning off openraft's debug assertions, which
led the first profile, gained nothing that could be measured there.

One thing in the product did not replay: the API added up shards on a blocking thread. On a runtime of one thread it
now does so inline.

## Bugs found

Each has a regression test of its own. A seed replays only on the commit that it was run on.

| seed | what was seen | cause | fix |
| --- | --- | --- | --- |
| 176, 186, 458 | **A host at 0.8 times its limit was blocked,** with no fault. | Held crumbs were dated like the entry that released them. That is bounded if time runs forwards. With a prompt router and one 700 ms late on a collector, it moved 12 records at each end of a span: 80 read as 104. | After a subnet's first release in a second, only its newest entries are held. The cost in entries at high limits is not measured. |
| 49 and 7 more of the first 64 | **Complete windows were wrong** by up to 12%, with no fault. | A lagging IPFIX router is silent after its templates. A whole-second tick in that silence ended the settling, and the offset was then slewed unannounced. | Such a tick pins nothing, and a slew makes windows partial. |
| 347 | **A complete window held its neighbour's records.** | A collector started during congestion, and had true time up to 87 ms off for 15 s. | An estimate from congested pings alone makes windows partial. An earlier good one is kept through congestion. |
| 63 | True time jumped by two hours with one bad controller. | Two controllers broke their tie by the nodes' beliefs, and forgot those when cut off. | Beliefs outlive connections, and those of nodes that had true time come first. |
| 473 | The same, for half a second. | A lone controller believed the first node to connect. | It waits a second for better word. |
| 1106 | After true time stepped back two hours, a collector closed no more windows. | Its oldest closable window stayed in the future. | It follows the step. |
| 547 | **A rule went 50 s after its flood.** | A restarted controller judged an edge's silence by its latest report, so the edge's return made the blind seconds quiet. | Each silent second is judged by the last report before it. |
| 1618 | **A rule went 57 s after its flood.** | One edge dropped a third of it, and another, without the filter, exported a third. The larger of the two was under the limit. | They are added while an edge is silent. |
| 135, 292 | A complete window became partial. | One replica said complete, and was then cut off with the collectors. | Complete is shown once two replicas have it. |
| 1244, 1255 | A saved minute was a 404. | A controller that had just started judged "has not begun" by its own slow clock. | A 503 until it has true time. |
| 154, 2104, 2148, 2456, 2552 | **A complete window held its neighbour's records,** after controllers restarted or were cut off. | A controller handed out its guess at true time as certain. | See [true time](true-time.md#guesses). |
| about 1 in 9 | A saved minute was shown unsaved by another controller. | Its cache. The black-box checker found it at the same time. | See [serving windows](serving-windows.md). |

A wrong guess: the false block looked like a clock error, as the one before it had been. Every window's total was
right, though, which left only the slices.

## Still open

Seed 2134, on c345e67 and b9899dd, is fixed. It got a 503 for the latest window, "shard 1 cannot answer ()", 7 s after
that shard was added. Replicas were the first suspects, but the brackets were empty because the plan listed none. A
paused controller had held a reload from before the shard, and proposed it on waking, which took the shard away. Nothing
had enforced that shards cannot be removed. The replicated state now refuses such a plan as it is applied.

On b9899dd, 8 of 2,251 fresh seeds failed. Four have since been fixed (below the table); the others are not traced. No seed had a false
or missed block, a wrong count in a complete window, a panic or a hang.

| seed | kind | what was seen |
| --- | --- | --- |
| 101071 | wrong | **A rule went 57.3 s after its flood,** and an edge's filter at 56.9 s. A collector and a replica had been cut off as the flood ended. |
| 100117 | wrong | **An open window held 1,436 records, of at most 960.** Routers exported to two collectors, and one had been cut off for 39 s while a shard was added. The window named that collector. |
| 102000 | wrong | An open window had the right records and packets, but 0.4% too many bytes. A collector's true time had been 300 ms off. |
| 101841, 101842 | wrong | A controller said that a saved minute "has not begun", within seconds of controllers restarting. In 101842 its time was two hours slow. The fix for 1244 does not cover this. |
| 101884 | wrong | A controller that restarted while cut off with one aggregator had true time two hours slow for under 2 s, and so did the aggregator. |
| 101578 | late | An undisturbed window was partial 4.5 s after its end, for "true time is uncertain". |
| 101581 | late | A controller failed to list the rules, in a request that took 2.5 s from 10 ms after another lost power. |

Fixed by 6d198ae, each with a test. No fresh range has been run since.

- **100117.** The cut-off collector's copy was counted under the old number of shards, and the other copy on the new
  shard. Replicas now leave out such parcels, and empty the windows that they may have doubled.
- **101841, 101842.** The controller judged "not begun" by its own time. It now asks the replicas. Why its time was
  wrong is not traced.
- **101071.** A cut-off controller took the edges to lack the filter, and counted the seconds that it had not heard as
  quiet. Slow edges are in [quiet counting](quiet-counting.md#slow-edges).

## Checks that were wrong

| check | why | now |
| --- | --- | --- |
| An undisturbed window is complete (166) | A reload that is committed late makes windows partial, rightly. | After a reload, "undisturbed" also needs majorities of the controllers and shards. |
| A majority lists the rules (355, 362) | A 503 during an election is allowed. One such election took over 2.5 s, between distant sites. | Not required for 2 s after a controller drops out. |
| No other window counts anything twice (1146) | A window that says "true time stepped" may hold its neighbour's records. | Each stretch of such windows, or of those with a router's clock in doubt, is bounded by what was sent in it and its two neighbours. |
| One wrong controller does not move true time (1106, 1275) | After a power cut everywhere, a minority has only the other nodes' clocks, a third of which are hours off here. | Not required until the controllers have met. |
| Every node is ready after healing (372) | The simulated operator gave up on a reload. | It keeps trying. |

## Runs

| seeds | failed | after |
| --- | --- | --- |
| 0 to 63 | 16 | the first build |
| 0 to 299 | 37 | the IPFIX clock and congestion fixes; 34 saw the cache |
| 0 to 299 | 36 | "complete on two replicas"; nearly all the cache, and two false blocks |
| 300 to 599 | 7 | the cache and tie fixes |
| 0 to 199 | 0 | the false block, silent edge and lone controller fixes |
| 1000 to about 1650, stopped | 10 | doubtful time. All ten pass after the last three fixes and two changed checks |
| 0 to 199 | 0 | the step back and 404 fixes |
| 0 to 199 | 0 | every fix above (2e7d7ba); 451 CPU-seconds |
| 2000 to 2699, stopped near the end | 4 | the same commit; all four followed a guess at true time |
| 0 to 199 | 0 | guesses are marked |
| 2000 to 2699 | 1 | the same commit; see "Still open" |
| 100000 to 102250 | 8 | b9899dd; see "Still open" |

**Ten thousand seeds have not been run.** That takes 5 to 8 core-hours. Every new range so far has found something,
so more will.

## It can fail

Each patch of [`experiments/mutations`](../experiments/mutations), on seeds 0 to 23, which pass without it:

| broken | seeds that failed | caught by |
| --- | --- | --- |
| deduplication | 2 | P2: something counted twice; P1: a false block |
| partial marking | 8 | P2: a complete window was low |
| the quiet timer | 14 | P3: a rule went early |
| the sync before a save | 5 | P4: a saved minute was lost, or changed |
