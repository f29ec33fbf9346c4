# The seeded simulator, and what it found

## The decision: real drivers on one paused runtime

The promises concern several roles at once, and each role's own tests replace its neighbours with scripts. So the
simulator runs the same `run` functions as the binary, and replaces only sockets, files and oscillators. Calling the
cores directly would be cheaper, but would leave out Raft, reconnection and the drivers. A runtime for each node
would pause Raft's tasks too, but every runtime would have to be stepped every few milliseconds. Neither was built.

The price is CPU. A seed is about 135 simulated seconds and costs 2.3 to 3 CPU-seconds on a heavily loaded 32-vCPU
machine; the aim was 1. The profile is flat: tokio 17%, the allocator and copying 12%, the aggregator 8%, the
transport 6%, and no function above 3.2%. It is the nodes' own timers. Turning off openraft's debug assertions, which
led the first profile, gained nothing that could be measured there. Later, whole-program optimisation and mimalloc
together took eight seeds from 11.0–12.1 CPU-seconds to 8.2–9.8. Every rebuild would pay for that, so it is not used.

One thing in the product did not replay: the API added up shards on a blocking thread. On a runtime of one thread it
now does so inline.

## Bugs found before 0.1.0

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

## Bugs found since 0.1.0

Nearly every failure had drawn the most faults, as one seed in six does. So seeds from 1,000,000,000 up always do.
They are written here as S and the rest: S99 is 1000000099.

### False blocks and wrong counts

| seed | what was seen | cause | fix |
| --- | --- | --- | --- |
| 430673 | **A host at 0.8 times its limit read as 1.17, and was blocked.** | A wiped collector heard 200 ms of an IPFIX router, and then a stall. Its offset was 496 ms too high and being slewed. As the backlog drained, records came out later than their sending, were cut off there, and piled up. | The cut allows for the slew. |
| S180239 | **The same, at 1.04.** | True time stepped back 298 ms. Replicas see that as a delta read earlier than the one before. A paused collector's 250 ms strides hid it, and so did resends, which are merged in order of time. | A delta goes on either side of a step, and resends are compared with their neighbours by number. Comparing each with the last one merged was tried first, and missed it. The first test passed without the fix, and so did not notice when a rewrite of the collector undid it. |
| S3339, S140831, 401424 | **A complete window was doubled.** S2100 had a few records twice. | Dual export after a partition. | See [dual export](dual-export.md). |
| 100117 | An open window held 1,436 records of 960. | A cut-off collector's copy was counted under the old number of shards. | The same. |
| 460412 | **A complete window had a fifth of its records.** | A replica that had missed a new shard copied a sibling's window, and told a controller that had missed it too that there was one shard. | It takes no copy of a plan that it lacks. |
| S150330 | **A complete window was low.** | With a fifth of its datagrams lost, 8 of a young stream's first 16 steps left holes. It was taken to keep no sequence, and forgiven. | 14 of 16, or 32 of 64. |
| S181289 | The same, by one datagram. | It held three records and followed three templates, which some exporters count. | The first such hole is a loss until there is a second. |
| S4027 | The same, by one long flow. | It was lost from a stalled router's backlog, and the loss was laid only one active timeout back. | The timeout and the present delay are added. |
| 458, 490318 | **Complete windows were off,** with true time 47 and 99 ms wrong and no doubt shown. | A vote passed on through congestion counted as well measured. And hearsay is told against the teller's clock, which had stepped by less than a round trip. | Doubt travels with a vote, and hearsay moves a good one by 1 ms at most. A wrong guess: 490318 looked like four congested pings that were alike by chance. That could happen too, so it takes eight now. |
| S200111 and 1% of all | Complete windows held parts of samples, for a few commits. | An overtaken sFlow datagram was spread over the silence that came after it. | It keeps its stamp. |
| 210638 | **A saved minute changed.** | A plan was committed 18 s after its first window, and added a shard to a minute that had been shown as saved. | The first shard's saved part says how many there are. |
| S2945 | A window was a 404. | The controller had missed a new shard. | A 503. |

### Rules that ended early

| seed | by | cause | fix |
| --- | --- | --- | --- |
| S1046 | 12 s | An edge died between its provisional filter and a late commit, and was taken never to have had it. | It may have had it from detection on. |
| S4783 | 24 s | An edge took the filter from a controller that the next leader could not hear, and died. | A silent edge is in doubt once a controller drops out. The price: a dead enforcer and a dead controller together hold a rule for up to ten minutes. |
| S302339 | 4 s | Two of five controllers were cut off. One kept hearing the other, a deposed leader, so it sent provisional filters that the real leader knew nothing of. | That also needs a connection to a majority. |
| S411034 | 2 s | The replicas first heard of a rule 9 s after both collectors had died, and took their shares to be nothing. | Such a share is unknown. |
| 101071, 200193 | 3 s | See [quiet counting](quiet-counting.md). | |

### Wrong time, and late answers

| seed | what was seen | cause and fix |
| --- | --- | --- |
| 101884, 101842, 200341, 102000 | True time was two hours off, or 300 ms. | See [true time](true-time.md#a-minority-does-not-guess). |
| S1183 | A lone controller was 2.2 s slow. | It believed a first ping that had waited for its slow disk. It takes the least delayed of two or more. |
| S1511 | Windows were partial, and a rule stayed, to the end of the run. | Socket drops were taken for an sFlow stall, and its pace was learned from the silence. Sequence numbers now tell them apart. S1524 looked alike, but a later commit redrew it before it was traced. |
| S410906, S412555 | A moment of "true time is uncertain" on meeting a distant controller. | Made by the fix that asks for eight pings: the estimate from four was followed, in doubt. There is now none until eight. |
| 401170 | A sequence gap in every window after the loss had ended. | Two chance losses fitted another way of numbering, which then replaced the one that had held. |
| 101581 | No list of rules for 2.5 s. | An election between sites takes longer. A member that reaches a majority waits 5 s. |
| 2134 | A 503 for the latest window, "shard 1 cannot answer ()". | Replicas were the first suspects, but the plan listed none. A paused controller had held a reload from before that shard, and proposed it on waking. Such a plan is now refused as it is applied. |

## Bugs found since 0.2.0

Storms had stopped failing: 2,800 in a row passed. So a third range was added, from 2,000,000,000, which aims its faults at
collectors and has routers stall again and again. Its seeds are written as R and the rest. It found two bugs in its first 650
seeds, both in code that was under an hour old.

| seed | what was seen | cause | fix |
| --- | --- | --- | --- |
| 703317 | A block came a whole active timeout late. | A long record fell into the guard of a handover. | See [dual export](dual-export.md#a-long-record-inside-the-guard). |
| S502859, 900455 | **Complete windows held parts of samples.** | After a short sFlow stall, samples are spread from their window's edge. That edge came from the estimate, and their places from the chart, a millisecond earlier. | They are cut at the edge after they are placed. A margin of 25 ms was tried first, and made windows partial that had been complete. |
| R363, R398 | An open window held up to 4% more records than were sent. | An IPFIX router stalled soon after its traffic had risen. The surplus passed for a step back, so it was up to 550 ms off, and nine seconds' records were misplaced. | If a silence can explain it, the verdict waits for the next tick. |
| R481 | The same, by one sample, 3 s after the last loss. | The simulated agent pauses around every edge. Those pauses were chained into one long stall, whose samples may cross windows. | Only what is still owed makes a stall long. The first two tests passed without the fix: it takes a backlog that is made up just before the next pause. |
| 2002521 | **A rule went 29 s after its flood.** | The only collector was dead and the flood had changed vector. The controller had restarted, and forgotten what the edge used to drop. | A flood is at least the second that proved it. |
| S2001609 | **A rule went 58 s after its flood.** | A restarted controller heard an edge for 200 ms of a second, and took that for its share when it died again. | The first report after a silence shows no share. |
| 2009865 | **A rule went 57 s after its flood.** | A collector with two thirds of it was cut off, delivered a moment of its backlog and died. Replicas looked for its share in the four seconds before their first reading, and it was older. | Shares are noted at the proof. See [quiet counting](quiet-counting.md). |
| S2010600 | Two rules outlasted the run. A collector doubted true time for 18 s after congestion had ended. | The congested path was shorter than the calm one. Its narrow intersection outranked every later one, and stayed in doubt until drift had widened it. | An estimate that is in doubt gives way to a calm path. |
| S2001489 | True time was two hours off. | Every controller restarted. Two could meet, and the only node in reach had just started with the wrong one's time. | See [true time](true-time.md#remembering-which-clock-was-wrong). |
| 2007479 | One window was `partial`, "counted under another configuration". | The leader lost power 240 ms into a reload. The next one committed it 3.4 s after it was proposed, and its lead was 2 to 3 s. | See below. |
| S3100063 | **A one-second burst was never blocked.** | A new shard took over its target a third of the way through, so neither saw it over the limit. | For that second, collectors also send the old shard what has moved, for detection only. The old shard has the seconds before, and its replicas have not just started. |
| 3041567 | **A rule went 54 s after its flood.** | Its only edge died 200 ms after taking the filter. A ten-second record from before that was spread over the next four seconds, so the flood seemed to have stayed in sight, and the edge to hide nothing. That reasoning was an hour old. | It is not applied to a flood whose seconds are nearly empty at first and fill up later. The simulated router overstates the case: it exports a flow whole if the flow began before the filter. |

### A reload that the next leader commits

A plan's first window is fixed before it is committed, and any commit can be late.

| option | result |
| --- | --- |
| commit the plan, and then its first window | The second entry can be as late as the first. |
| withhold a late plan, and commit a later date | Not built. A leader that is cut off may have handed it out in time, and its windows would then be counted under a plan that nobody has. That risks wrong counts to save one partial window. |
| **a lead of six seconds** | At least five, which is also how long a read waits for an election. Every reload takes three seconds longer. Two failovers in a row can still make it late. |

Edited files that controllers start with keep three seconds, since they must serve within ten. For the same reason a
controller that restarts during a reload no longer waits for that plan before it serves.

## Checks as strict as the rewritten contract

The checks of 0.3.0 excused too much, and stated a contract that has since changed. The seeds named above this section, and under
"Open at 0.3.0", replay only on the commits given there, because a seed now draws other traffic: floods sampled at random, at worths from 20 up
and at mixed rates, of five protocols at once, and on hosts with traffic of their own.

| before | now |
| --- | --- |
| After one stall, no later window had to be complete. | Only windows that overlap the stall are excused. Later ones may wait for its lag, which the collector remembers for longer than a run. |
| A window that named any missing router was not checked for double counting. | Doubt comes from the record of what was done, and never from the answer. Every window is asked about in turn, so a stretch around a disturbance is checked whole. |
| Steady loss of 0.1% excused every window of the run. | The simulator loses the datagrams itself, and excuses the windows that each could have held. |
| `complete` was final only while every shard kept its majority. | It is final. |
| A stall excused a flood. | The flood is due 3 s after its backlog arrives. |
| A burst was owed a block from 1.25 times, and 0.8 times was always safe. | 1.5 times from steady routers; 0.75 times always; under 0.9 times from steady routers; and a lasting flood within a second of an ideal detector's proof of 1.02 times its limit. |
| Any filter on the target was a block. | The filter must leave less than the limit, match no idle protocol, widen within a second and never narrow. |
| A provisional filter could lapse after 10 s, and controllers that could not vote owed nothing. | No filter lapses, and a majority in touch blocks. |
| | Windows settle in 4 s even when disturbed, and list a silent router or a lost majority while open. |

Two guesses of mine were wrong, and the checks changed. I took "the longest lag recently seen" to mean a minute: 76 of 600 seeds failed, where the
collector's memory is 150 to 300 s by design. And I excused a loss only for windows within the usual lag, though after a stall a lost datagram may hold older records (5 of 200 seeds).

On the code just before the new detector and rules, 189 of 600 seeds failed. Of those, 69 blocked innocent traffic and 26 narrowed a filter. With them, 3,000 new
seeds, a third from each range, and then about 1,700 more on the new counting lane, showed these kinds:

| kind | how often in the 3,000 | seeds |
| --- | --- | --- |
| A flood of five protocols at a low worth gets a filter that leaves more than the limit. The remainder had to beat chance anew, which takes 18 s at 1.2 times a worth of 20. | over 21 | 20, 1069 |
| A leader's settlement removes a provisional filter, which is then committed under the same id 20 ms to 1.4 s later. | 17 | 101, 1000001244 |
| A settlement takes away a provisional widening that restarted controllers had forgotten. | 15 | 1000001024 |
| A restarted collector releases seconds of records at once, and a host's flood also gets a rule on its subnet. | 1 | 1666, 2133, 1000002490 |
| A steady sFlow router that pauses for 110 ms is taken for stalled. | 2 | 1000001428 |
| An open window does not list a silent router. With the new counting lane this remained only for the current second. | 139 | 2068 |

Delay and loss between all nodes still counted as being out of reach, so no deadline was checked during such a spell.

## 30,000 new seeds for 0.4.0

**No run of 10,000 has passed whole.** Each has 6,000 ordinary seeds, 2,400 storms (S) and 1,600 aimed at collectors (R), all counted from the number in its heading.
No seed blocked an innocent target. Seeds 0 to 199 pass. The first run's commit failed on 24 and 186 of them.

| kind | 5000000, on 17fda0b | 6000000, on bb2f010 before a rebase | 7000000, on 5a1fd74 | cause |
| --- | --- | --- | --- | --- |
| a flood, mostly of five protocols, is stopped late | 53 | 9 | 1 | See [mixed floods](mixed-floods.md). The last is 30 ms late (7003296). |
| **a filter takes an innocent protocol** | 2 | 1 | 1 | The same. 2006000618 is open, and 7003272 was fixed afterwards. |
| a burst is missed, or detection takes over a second | 5 | 3 | 0 | A steady sFlow agent's pause of 110 ms opened a stall, and its next samples were doubted. Fixed. |
| a window is partial for true time | 9 | 0 | 0 | A collector that started in congestion needed four seconds of calm pings. It now hurries them once three are alike. That mends 1569 and S1609 too, but not S5002138. |
| a window is partial for a socket drop | 2 | 2 | 0 | The simulator's socket was read only at ticks, and the real one also when a quarter full. Fixed there. |
| an orphan stays | 3 | 1 | 0 | A wrong check. The leader could not commit, for want of witnesses. The check now needs them. |
| **a complete window lacks a router** | 0 | 1 | 0 | 2006000284. A collector lost its disk during an sFlow stall. A router first heard in a collector's first five seconds now marks the windows that are still open. A longer stall can still close them empty. |
| **an edge loses the filter of a live flood** | 5 | 6 | 16 | See below. Mended since: [the edge keeps the proof](decisions.md#the-edge-keeps-the-proof). |
| a rule has not ended when the run does | 3 | 3 | 5 | Open. In the two that were traced, a stall made the simulated edge report four seconds' drops at once. That raised the flood's peak, and so the allowance for one lost datagram. |
| an open window does not list a silent router | 4 | 5 | 3 | Open (R7000154). Two were fixed by naming a collector that has missed heartbeats. In two others the collector had just lost its disk. |
| an undisturbed window is partial, as delayed or for a sequence gap | 2 | 5 | 0 | Not diagnosed. S6000156 and 6005983 still failed on 2dcb377. |
| the latest window is stale | 0 | 1 | 1 | Open. In R6000403 the only collector had restarted on a disk that takes 1.3 s an operation. |
| a complete window becomes partial | 0 | 1 | 0 | Not diagnosed. S6001885 had dual export, and all three replicas had restarted. |
| all | 88 | 38 | 27 | |

**The lost filter.** A filter goes to an edge while no leader can commit it. Some seconds after one can, the filter is removed, because that leader has no evidence: the edge hides
the flood. The flood then shows, and is proved again. In the 13 seeds looked at, the gap was 20 ms to 2.3 s, and once 47 s (R7001379). In two that were traced the only controller that knew of the
filter had crashed ([decisions](decisions.md)). That does not explain 6002030 and 6002196, where it is removed twice, nor S6001804, which has only partitions. Why the last run has more is not known. Five of nine of its seeds fail on the second run's commit too.

Of the seeds from the section above, 41, 1069, 1275, 2068, 2133, S1024, S1244, S2490, R1632 and R2021 passed on 17fda0b, and 1666 passes with the new choice of protocols. S1428 still fails, and is not diagnosed: a steady sFlow router is taken for stalled.

## Open at 0.3.0

The last range of 10,000 had one failure, and the 10,000 harder seeds beside it one. Neither was a false,
late or missed block, or a rule that ended early. These replay on 3800d7b:

| seed | what happens | why it stands |
| --- | --- | --- |
| 3103047 | A minute that was shown as saved is shown as unsaved by another controller. Its counts are the same. | One replica learned that it was saved, and was cut off 36 ms later. The other two took 2.4 s to learn it. The one that had voted refuses to say "no", but the third's "no" is then taken alone. "Saved" would have to wait until two replicas know it, as "complete" does. It fails on 86cb8a3 too. |
| 4006597 | An open window has 2.6% more packets than were sent, in the right number of records. | An sFlow stall began at its edge, and the backlog was spread over a silence that reached into it. The window ends partial and says so, but an open one names no reason. It fails on 86cb8a3 too. |
| R4000360 | **A complete window lacks a long flow,** 7 to 9% of its packets. | A router declares a timeout of 3 s and exports 700 ms late. Windows wait for the larger of the two, and its first long record needed their sum. The usual slack covers that, but a stall began 66 ms before the record was due. Adding the delay in `Stream::lag`, as `lag_of_the_lost` does, makes the seed pass. That moves when windows close, and has had no other test. It fails on 86cb8a3 too. |

## Checks that were wrong

| check | why | now |
| --- | --- | --- |
| An undisturbed window is complete (166) | A reload that is committed late makes windows partial, rightly. | After a reload, "undisturbed" also needs majorities of the controllers and shards. |
| A majority lists the rules (355, 362, S140456) | At first every 503 was excused for 2 s after a controller dropped out, which hid that reads gave up too soon. But two leaders can be lost during one read. | Excused only if two controllers drop out. |
| No other window counts anything twice (1146) | A window that says "true time stepped" may hold its neighbour's records. | Each stretch of such windows, or of those with a router's clock in doubt, is bounded by what was sent in it and its two neighbours. |
| One wrong controller does not move true time (1106, 1275) | After a power cut everywhere, a minority has only the other nodes' clocks, a third of which are hours off here. | Not required until the controllers have met. |
| Every node is ready after healing (372) | The simulated operator gave up on a reload. | It keeps trying. |
| An undisturbed window is complete (101578, S120290, S120358, 460918) | With one controller missing, another wrong and the votes forgotten, the median cannot be known. Nor can it by a collector that has known only congestion. | Then it may be partial for true time at that collector, and for nothing else. |
| One wrong controller does not move true time (S4819) | Several crashes added up to a cold start. | Cold is every node down at once, by whatever faults. |
| Orphans go within 10 s (S99, S787) | It compared two moments. The filter had lapsed between them, and was put back on fresh evidence. | Held throughout. |
| The same (702603) | Its ten seconds ran back from a listing's end but stopped at its start, and the listing had waited for an election. The filter went after 9.0 s. | Both from the start. |
| No other window counts anything twice (S411519) | A collector waited 14 s for true time, and had heard only 200 ms of an IPFIX clock, which was 75 ms off. | Its time to learn runs from when it is ready. |
| An edge keeps its filter (S3258) | An enforcer that wakes gives an overdue commit 500 ms to be read. | A lapse may come 600 ms after a pause, and no longer after any other fault. |
| No other window counts anything twice (S375, S1257) | A collector on a guess says so only when it closes a window. | An open one is then bounded together with its neighbours. |
| A saved minute is in reach (S2744) | One replica's disk was full at the save, a second was rolled back and the third was down. | A 503 is allowed then. A 404 never is. |
| The latest window is fresh (S2945) | A controller cannot learn of a new shard without a majority. | That one 503 is allowed then. |
| A rule stays for 60 s (S140804) | The flood changed vector, and half of it went to a collector that was dead from its start. By the definition, those seconds are quiet. | Counted from the change. |
| The same (S1072, S1585) | The simulated edge reported a long flow's drops only at its end, and zero until then. | It reports them as it goes. |
| A saved minute is in reach (S2000582) | A replica was taken to have had time to copy a minute from two seconds after its end. Long flows held the save back to the moment at which it lost power. | Its time runs from when its shard first saved. |
| An undisturbed window is complete (S3001616) | A collector restarted beside one restarted controller, and saw no second one for 44 s. The check allowed its doubt only if a clock was also wrong, which it cannot know. | Also allowed until it has seen a majority run together for a second. |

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
| 2000 to 2699 | 1 | the same commit |
| 100000 to 102250 | 8 | b9899dd |
| from 200000, stopped after about 400 | 2 | 1e34a55, which is 0.1.0 |
| from 210000, stopped after 700 or more | 1 | 8dfac7f, with torn writes and long flows |
| from 220000, stopped after 24 CPU-minutes | 0 | afeaaf3 |
| 300000 to 300599 | 1 | b10a0df. The simulator's own bug: a node that stopped on its torn write hid the power cut |
| 0 to 499 | 1 | c011833 |
| S0 to S1799 | 10 | 1f064e9 |
| S2000 to S3599 | 5 | da51eac |
| S4000 to S5199 | 3 | 4c22f08 |
| S6000 to S6799 | 0 | d2624e4 |
| 10,400 from 400000, 430000, 460000 and 490000 | 6 | 5c748d7, on 80 cores for ten minutes with the next row |
| 14,200 in six ranges from S110000 | 8 | the same |
| S200000 to S200199 | 2 | 4cc8d9e, a commit in the middle of a rebase; the overtaken sFlow datagram |
| S300000 to S300799, with dual export forced on | 7 | 35717d1; all the overtaken datagram too |
| S301000 to S302799, with dual export forced on | 1 | the same with that bug fixed. This is S302339, which replays only so |
| S400000 to S400599 | 0 | 59e9912 |
| S410000 to S412599 | 4 | 13c2026 |
| S420000 to S420999 | 0 | c41366c |
| **700000 to 709999** | **2** | c41366c. One is a wrong check, and one is 703317 |
| 800000 to 801999 | 0 | 4fa174b, after one more fix for sFlow backlogs |
| S500000 to S501999 | 0 | 7e76424, which is 0.2.0 |
| S600000 to S600399, with dual export and long flows forced on | 0 | ef6836b |
| 900000 to 900399, and S502000 to S502799 | 0 | ef6836b and bb604d9 |
| R0 to R249 | 0 | b7cffbd before a rebase, without the new judging of sFlow backlogs |
| 900400 to 900599, S502800 to S503199, and R250 to R449 | 4 | e4be0ae |
| 900600 to 900799, S503200 to S503399, and R450 to R649 | 1 | b2ec32d |
| 900800 to 901999, S503400 to S504399, and R650 to R1849 | 0 | four commits from 359b7a7 to 823f0e9 |
| 0 to 199 | 0 | each of twelve commits from ef6836b to 69a110a |
| **2000000 to 2009999** | **3** | 823f0e9, on 32 cores for twenty minutes with the next two rows |
| **S2000000 to S2001999** | **3** | the same |
| R2000000 to R2000999 | 0 | the same |
| 2010000 to 2011999 | 0 | edb9e2f, with the fix for 2002521 |
| S2010000 to S2010999 | 1 | the same. It fails on 823f0e9 too |
| 2020000 to 2020599 | 0 | 69a110a, with the fix for S2001609 |
| 2030000 to 2031999, and S2020000 to S2020999 | 0 | the same |
| S3000000 to S3001999 | 1 | 8dacc1d. A wrong check, S3001616 |
| 3000000 to 3002999 | 0 | cb74dfa before a rebase, with the fixes for S2010600 and 2007479 |
| S3002000 to S3002999, and R3000000 to R3000599 | 0 | 9e32838, with the fix for S2001489 |
| 3010000 to 3011499 | 0 | 86cb8a3 |
| 3100000 to 3100249, S3100000 to S3100149, and R3100000 to R3100079 | 1 | the same. This is S3100063 |
| S3010000 to S3010999 | 0 | cf9b463, with its fix |
| 3020000 to 3020499, with shards added so as to take effect as floods begin | 0 | the same |
| 3030000 to 3031499, and R3010000 to R3010599 | 0 | 9825001 |
| S3020000 to S3021199, and R3020000 to R3020499 | 0 | 6f2e156 |
| 3040000 to 3041999 | 1 | 68f83be. This is 3041567 |
| short ranges from 3100000 up, beside work on the rules | 1 more | this is 3103047 |
| **4000000 to 4009999** | **1** | 3800d7b, in 19 minutes on 24 cores. This is 4006597 |
| **S4000000 to S4008999** | **0** | the same |
| **R4000000 to R4000999** | **1** | the same. This is R4000360 |

## New seeds for 0.5.0

**No run of 10,000 was made.** The machine was crowded, and a seed took about 5 CPU-seconds. P is the range from 3,000,000,000. Each run took as many seeds of each range as time allowed, counted from the number given.

| from | ordinary, S, R, P | commit and checks | failed |
| --- | --- | --- | --- |
| 20000000 | 50 of each | 1b90abd, with its own checks | none |
| 21000000 | 75, 50, 50, 50 | the same, with the first draft of the stricter checks | 17: S21000004, P21000041, P21000042, and 14 on listings |
| 19 seeds that earlier sections or lists name as failed | | the same | 12006941, R4000360 and R6000618, all on listings or on a 503 for an unknown shard in congestion. 12006099, 12007192 and S5002138 were among those that passed. |
| 22000000 | 175, 175, 100, 125 | 1c1c463 and the first fix | 3: 22000078, P22000036, P22000076 |
| 23000000 | 125, 125, 100, 75 | 696196c and three fixes | 4: 23000029, S23000018, S23000021, R23000075 |
| 24000000 | 250, 275, 250, 175 | 162de7f and four fixes | 5: 24000037, 24000123, 24000217, S24000197, R24000050 |
| 0 | 200 ordinary | 162de7f, four fixes and the final checks | none |

| seed | what was seen | outcome |
| --- | --- | --- |
| P22000036 | **A rule took an innocent protocol.** | [Fixed.](bugs/own-traffic-rose-where-its-row-moved.md) |
| P21000041 | **A rule went 55 s after its flood.** | [Fixed.](bugs/late-share-excused-an-earlier-silence.md) |
| S21000004 | **A complete window became partial.** | [Fixed.](bugs/complete-taken-back-by-a-late-commit.md) |
| P21000042 | A rule went 119 s after its flood. | [Fixed.](bugs/moved-row-behind-a-flow-cache.md) |
| 22000078 | **A flood was not blocked for 27 s,** though two of three controllers were in touch. | Open. Neither had the newest plan, and proof under an unknown plan starts nothing. Blocking by the old plan could be a false block, so they would have to take the plan from the replicas. That was not built. |
| 24000037, 24000123 | A rule went 63 s after an added shard took its target over, and 79 or 88 s after its flood. | Open, and not traced. |
| 24000217 | A rule went 68 s after its flood. | Open. Its router had stalled for 3 s, 12 s before. By reading, its seconds then wait that much longer for it. The check is as it was, so this can fail an ordinary seed. |
| S23000021 | A replica of a new shard was ready 12 s after healing. | Open. A new disk waits for the minute that is being saved, which took 11 s. Why that took so long was not traced, and eight runs with written faults did not show it, so it has no test. |
| P22000076, 23000029, S23000018, R23000075, and the listings of the first draft that were looked at | No lasting leader for 10 to 20 s, with round trips of up to a second between the controllers. | The draft was too strict: see the table below. Elections time out after 500 to 700 ms. |
| S24000197, R24000050 | No list of rules while only added shards had majorities. | The same. Only the original shards are witnesses, as the manual says. |

### Seeds that still fail

| seed | what was seen | its test begins with |
| --- | --- | --- |
| 33001948, 44000093 | [Floods passed an edge with an empty disk.](bugs/empty-edge-without-a-leader.md) | [mended](vetoes.md) |
| 33023514 | [One protocol of a mixed flood passed.](bugs/slow-rise-is-never-added.md) | [mended](choosing-a-rule.md) |
| 33005612 | [A dismissed filter came back.](bugs/dismissed-filter-comes-back.md) | [mended](vetoes.md) |
| 33023278 | [A rule ended late.](bugs/inherited-stall-holds-a-rule.md) | mended |
| 33021048, 33021235, 44000338, S5002138 | [A window was partial for true time.](bugs/doubt-about-time-marks-its-neighbours.md) | mended |
| 33000603 | [A thin sFlow stream was called stalled.](bugs/thin-sflow-taken-for-a-stall.md) | mended |
| 1000411519, 310000685 | [A replacement of a SYN flood's matches left out the larger of two.](giving-up-a-match.md) | mended |
| 33021226 | [A window was open again.](bugs/settled-window-opens-again.md) | mended |

### Allowances that were taken back

| before | now |
| --- | --- |
| No deadline applied during delay and loss between nodes. | Blocks within 3 s, settled and complete windows, a fresh `latest` and saved minutes are all owed then. |
| After any move of rows, a block needed a majority of every shard. | It needs the shard that had the target under the plans then in force. |
| A replica or an enforcer that called itself unready owed no block. | It owes one from 3 s after it is in touch. |
| A node could call itself unready until the faults were healed. | It must be ready within 10 s of being in touch with its peers and a leader. |
| A collector had five seconds for templates after any fault. | Only after it has started. |
| A flood within five standard deviations of its limit could be quiet from its start. | Only as many of its last seconds as chance allows: 2 at twice a worth of 20. |
| Any fault excused a rule's late end. | Reloads and moves do not, nor drift, repeated datagrams, clock jumps but a collector's, or bad disks but a controller's. |
| After any reload, no window had to settle without a majority of the controllers. | It must settle, and may only be partial. |
| A saved minute was owed only with a majority of every shard, and no slow disk anywhere. | It is owed from any one replica that has surely copied it, whatever other roles' disks do. |
| True time could be hours off after a power cut everywhere, and nothing was then checked for double counts. | Neither is excused. |

### Allowances that stay

| allowance | the interface's words |
| --- | --- |
| Orphans are owed only with witnesses, and not in congestion. | "Once its edge is in reach of a leader that can commit, it is listed or removed within 10 s." |
| A listing, or a controller's readiness, may wait through two elections, congestion, or a shard without its majority. A controller that has missed a shard may say so. | "what cannot be answered rightly is a 503", and "After a restart it votes once it has caught up". It sets no deadline for an election. |
| Windows, minutes and listings are not owed by a node that is catching up. | "200 once it has caught up and serves" |
| Windows may wait for a stall's lag for the rest of a run, which is shorter than the collector's memory. | "A window waits for each exporter's configured or announced timeout, else for the longest lag recently seen from it" |
| A lost datagram excuses each window that was still waiting, since nothing tells which it held records of. | "`complete` (the bound holds)", and "a sequence gap" among what is missing |
| A window may be partial around a disturbance or a collector's start. | "A window that overlaps a disturbance, or a router's first seconds, is `partial`" |
| It may be partial while true time cannot be known, or after a reload while no majority can hand that out. | "true time: the median of the controllers' clocks", and "A plan takes effect whole, at one second" |
| A rule may go one timeout later if its flood crossed a router that has one (`awaited_ms`). | "A second is quiet when the traffic seen, the edges' drops, and an allowance for what is missing are together under the limit." Records that such a router may still hold are missing. Reviewed, and kept. |
| It may go up to one more timeout later if those routers lost datagrams that could have held the flood (`hidden_until`). | "The allowance is what the missing records could have carried, going by their exporters' peak share of this flood." |
| A rule may go late after a crash, a pause, a cut, a loss or a stall. | The same, and "a pulse only restarts that count, and a failover may" |
| A randomly sampled flood's last seconds may be quiet (`last_sign`). | "Traffic here means exported samples, scaled" |
| Twice a low worth, sampled at random, is owed a block only by its samples. | The 3 s are for "evenly paced export". |
| A stall or a step delays a block. | "a disturbance may add its own length, and 5 s after a step" |
| A saved minute may be a 503 while its only copy is away. | "any running controller serves it from any replica that has it" |

Four stay that the interface does not spell out. An added shard excuses a rule's late end, which is the open bug above. A lasting flood has 3 s, and not 1 s, during a fault, as P1 gives. The ideal detector proves 1.02 times the limit, for records that are placed a few milliseconds off. And a collector that has just started has five seconds to get its templates, without which it can read nothing.

## Raids

Seeds from 4,900,000,000 are sieges of a [customer's total](customer-totals.md), with [outbound and unlisted floods](lookouts.md) beside it. They have a range of their own, so that no older seed is redrawn. Each flood has an innocent twin at 0.7 times its limit, and most runs have a fault. The checks are the deadline, the number of rules, their ends, one alert for each flood, its top sources, and each record's size. The first 168 seeds pass, and CI runs 16, at about 9 s of processor time each.

One check was wrong. It asked for nine seconds of flood in every record. In seed 4944000071 the first rules left the total at 0.98 times its limit, so another came four seconds before the flood's end, and its record rightly had five. The check now asks for nine where there are so many, and also that a rule's record reaches from its detection to the flood's end.

## It can fail

Each patch of [`experiments/mutations`](../experiments/mutations), on 68f83be and seeds 0 to 23, which pass without it:

| broken | seeds that failed | caught by |
| --- | --- | --- |
| deduplication | 5 | P2: a complete window's total was wrong; P1: a false block |
| partial marking | 8 | P2: a complete window was low |
| the quiet timer | 10 | P3: a rule went early |
| the sync before a save | 2 | P4: a saved minute was lost |

## A case that was met only by luck

The test asks that each check applies at least ten times in 200 seeds. "A window names a shard that lacks its majority" fell to four, though no seed broke a promise. The drawn faults crash one replica or all three, so that check applied only where two single crashes met. And the faults are redrawn by any change of timing, because the draw of a victim uses the random numbers differently while there is no leader. That cause is from reading the code and from a listing of the crashes, and the drop was not bisected. Four more runs now stage that outage beside their drawn faults, and must meet the count of ten by themselves. The 200 seeds and their other counts are as they were. An independent, model-run review asked for that separation.

For the same reason, a seed that once failed does not replay its old faults on a later version.

## Eight times the floods

A seed costs 4 to 8 s of processor time. The checks take 2 to 6% of that and the fakes 4%, and the rest is the nodes' own, mostly in ticks. So there was little to save, but more floods were nearly free:
with eight times the floods and customers, a seed took twice as long. Such seeds were run beside the usual ones. They are marked as dense below, and the committed simulator does not replay them.

| seed | what it showed | what changed |
| --- | --- | --- |
| 5000300025, dense | A service at 0.38 times its limit, all dropped and all exported, held its rule. The export and the drops were those of the busiest span, but their overlap was that of the aligned second. | The system. A reading has that span's overlap too. |
| 4010102055 | A collector resent its attributions after a cut. They were taken for late records of the flood, so its router became a carrier, and the cut held a rule for 44 s more. | The system. Attributions that a cut has kept back count only if their second may have been flooded. |
| 5034000037 | A partial window held 3% more than the truth. The first guess was that the oracle, which notes clock errors in steps of 15 ms, had missed one of 56. But the error was 45 ms, and the routers put a tenth of their records 51 ms from a window's edge. | The check. A window that is not complete is judged with its neighbours from an error of 25 ms on. Complete ones are judged as before. |
| 5000300014, dense | A service's random samples reached 0.9 times a limit worth 20, in a second that lost a datagram. That restarted the rule's count. | The check. It now replays the victim's own samples, and adds what was lost. |
| 5000101005 | Matches were narrowed after their flood had [changed out of sight](sparing-the-usual.md#what-cannot-be-told-apart). | The check, and the wait before narrowing. |
| 3000300030, dense | A mixed flood began as its row changed shards, with two of three collectors cut off. With no past, the rule stopped the third that was in sight, and left two protocols. | The check. Within a second of such a move, it asks for that much. |
| 5001300038, dense | A mimic and its service left 1.007 times a limit worth 20. | The check. Under a worth of 100, a service's rest may be up to 1.1. |
| 5000300043, 5000300044 and 5000300050, dense | After restarts and a partition, narrower matches let floods through, and a service's own protocol was taken for a vector. | The system, in [its pasts](sparing-the-usual.md#a-replica-that-joins-late) and in [what it gives back](sparing-the-usual.md#longer-pulses). The causes were read from the filters and not traced, and a seed's faults change with each build. |
| 5000102195 | A flood changed its shape as its row changed shards. The old shard still had its sums, which proved a leak, but no new specimens, so it narrowed the rule back again and again. | The system. A shard leaves the matches of a target that has left it alone, unless it proves a new class. |
| 1000102202 | A collector was waiting for its routers when it lost power. That held a window open for 2 s more, though its next process had begun. | The system. Only a collector's newest process holds a window open. |
