# How the later known issues ended

An independent, model-run reading checked every row that left the README, or was narrowed, between d2fa5720 and 2c9930cd. It also read every changed test and the changes to the manual.
It ran three small probes, which are named below, and no suite. That a test failed before its fix is the author's word, unless it had been expected to fail.
[The first reading](known-issues-of-0.5.0.md) explains the five ways. A row is given under its weakest.

## The rows

| row | way | verdict |
| --- | --- | --- |
| a flood begins as all collectors restart | 2 | Agree. It is fixed where a window shows the new class. With none, both floods have the same samples, and a test holds that TCP is spared. |
| three quarters of a limit | open | Listed. The step that puts off a sorted scan is newly listed, but its test fails at d2fa5720 too. |
| a starved agent's blocks | open | Narrowed then, and agreed [weakly](#the-starved-agent). It has been [narrowed further](#a-fourth-reading). |
| a starved agent's windows | open | **Put back** then. It has been [narrowed since](#a-fourth-reading). |
| a step back in a flow cache | open | Agreed as way 2, since new seeds gave 0 of 3,000. [The fourth reading](#a-fourth-reading) put uneven scans back in part. |
| pulsing TCP | 2 | **Put back** then, and it has ended since. Over 20 phases, pulses 3 s apart were never taken, at 4.5 s they were 11 times, and at 5 to 7.5 s always. |
| a second export | 4 | **Put back in part** then, and it has ended since. Random orders are fixed, and a fixed order is way 2. The limit of memory is not way 4: it is reached at 400 routers, and another address raises no alert. |
| the hardest pairs | 3 | Two are fixed. Agree with way 3 for [the mimic](#the-mimic), but not with way 2. |
| a trusted source at a FlowSpec edge | 2 | **Put back in part** then, and it has ended since. No room and rate limits are way 2. Since cuts are paced, each new drop is exposed for a while although there is room. |
| storms | open | Listed as late only. With [excerpts](excerpts.md), a crowd's victims take under 3 s and none is missed. Other customers take up to 1.6 s. |
| two seconds, one second, wrong windows, late lasting floods | open | Listed, with rates from new seeds. |
| a hidden SYN flood | 2 | Agree. A filter on TCP is narrowed to SYNs, and not lifted. A blackhole's counter cannot tell, and it keeps the look after 30 minutes that the first reading accepted. |
| whole-flow samplers | 3 | Agree, weakly. A test asserts the bound, but 160 flows are nearly three times what the ordinary test of chance would ask. |
| a burst after a thin turn | 2 | Agree, [on other grounds](#the-thin-turn). |
| no leader, and the choosing replica lost | 1 | Agree. Its test is unchanged. |
| a router falls silent long after the flood | 1 | Agree. It stands for its peak share. |
| over 26 bytes of link headers | 2 | **Put back in part** then, and it has ended since. It is fixed unless one stream mixes depths, which had been moved among the unshown. |
| an exchange of routes at a full edge | 2 | **Put back in part** then, and it has ended since. Narrowing is fixed, and a widening is way 2. The gap after an enforcer's restart was only in the journal. |
| new matches leave one out | 1 | Agree for both seeds. The benchmark's leak of 260 ms was never traced, and a likely cause is mended. |
| FastNetMon inside a cover | 1 | Agree. Past 16,384 hosts it is way 4. |
| slack stays after an agent's stop | 3 | Agree. The misses that are left lie in a stop, or in the slack of a possible backlog. Recordings were replayed, and no cluster was run. |
| a header that is rounded up | 2 | Agree, and both kinds are built. A router that rounds down and has a wrong clock was right before, and now counts a second off, as the manual says. |
| a split flood's peak; `preview`; `suggest` | 1 | Agree for all three. |
| figures behind posted drops | 2 | Agree. The truth lies between their ends. A pulse shorter than two readings gives the same counters as an even flood, which no test builds. |
| a steady cache's records | 1 | Narrowed then, and it has ended since. |
| a first filter leaves a little over the limit | 1 | Its seed is fixed, and the busy service is within its goal. Another seed was listed then, and has been fixed since. |
| a minute after a step ahead | 1 | Agree, [at a price](#the-minute-after-a-step-ahead). |
| a lasting carpet takes a core | 1 | Agree. Its script is in CI again. |

### The starved agent

Its blocks are hardly rarer, at 55 in 1,000 runs against 59. The rest of the drop to 4 is an excuse in the test. For blocks that excuse is sound: a test asserts that the twin sends equal turns, and
a block is excused only if the samples from steady stretches prove it alone. But `hidden.rs` defines a steady stretch by the product's own constants, so it cannot show that those are too short.

For windows it is too wide, since it judges only those that overlap a stop of over 1.1 s. Seeds 77,000 to 77,149 of both kinds of agent were run with three criteria:

| windows that are judged | runs with a wrong complete window, of 300 |
| --- | --- |
| all | 26 |
| also those in which `hidden.rs` itself says that the agent is not steady | 12 |
| as the test then stood | 1 |

In the second line the twin is still in its disturbance, and is owed no complete window.

### The thin turn

The two situations do send the same bytes. But the limit of 50 ms does not settle it. Beyond that slack a block is still owed when the samples surely inside a span prove it, and
INTERFACE.md says that a steady agent has no backlog. By its letter the burst is owed, as one after two thin turns is. Real pmacct breaks that premise every few minutes, so the promise contradicts
the one that 0.75 times a limit is never blocked. The safe side is taken, and tested.

### The mimic

No two inputs are equal here. A leak at 1.05 and a rest at 0.93 only cannot be told apart by chance within 1.2 s, and nothing is promised to traffic over 0.9. A test asserts no collateral at 0.75. Nothing tests the loads between that and 0.9.

### The minute after a step ahead

Until the clocks return, a step that stands and one that is taken back read the same, and INTERFACE.md asks for 15 s. So the fix is right by the rules, but it trades a late answer for lost counts.
Clocks that run ahead for seconds can now cost the rest of the minute that they leave, and the minute that they enter if its end passes. Both are marked superseded. 0.5.0 kept them for steps that lasted under 60 s.

## Changed tests

| change | verdict |
| --- | --- |
| `worlds.rs` excuses a starved agent's windows | **Less strict, and not justified.** See above. It was undone after this reading, and seeds 89 and 173 are again expected to fail, on their windows alone. |
| `regressions/run` replayed a wrong script whose router had overslept, and let a right one stand | **Not justified,** since about 200 scripts could be rerun until they passed. It was reverted after this reading. |
| Eight scripts that need a steady router are void if it oversleeps, right or wrong | As strict. |
| An unjudged script is played twice more, where it was once | Less strict, since a hang or a crash counts as unjudged. |
| `worlds.rs` excuses a starved agent's blocks | Justified by the twin. |
| `piles.rs` holds the other side of the thin turn | Justified as above. |
| `outgrows_any_backlog` waits for the test of chance | Justified by INTERFACE.md. It was the only reason why seed 12019644 passed. It has been undone, and that seed is listed again. |
| `keeping.rs` accepts a superseded minute | Justified by INTERFACE.md. Its deadline is stricter. |
| The mimic is excused from the goal on collateral | Justified as above. Three pairs that were left out are now held to every other goal. |
| A test of the restart with no past was replaced | Justified. It demanded one of two equal cases. |
| Three tests of lifting became tests of narrowing | As strict. |
| The tests of the collectors' descriptions were deleted | The code is gone. Their successors allow for sampling, where routers' shares had been exact. |
| Four scripts and the soak go by `dropped_complete` | As strict. `withdrawal_loses_last_drops` also accepts a last point of zero with an upper end, whose size it does not check. |
| Sieges that post once a second skip two lower bounds | Only new seeds are affected. |
| A raid's record needs nine seconds only if so many were left | As strict. The old demand was impossible, and both ends are now checked. |
| `graceful_restart_drops_every_block` counts the time with neither form of a drop | As strict in its limit, and a loss that never ends now fails. It watches one of a cut drop's 32 routes. |
| `sign_in.rs` plays three unequal floods | As strict, since no assertion went. That equal floods caused its one failure is not shown. |
| The test of 1,000 rules with a trusted source counts the routes that are needed | As strict. |
| `bad_pages_rig` makes minutes until 55 are saved | As strict. |

## Promises and programs

- `guarantees.md` has two more faults that are blocked: a backlog that stays hidden, and a clock step that does not show. Both have twins, as INTERFACE.md requires.
- Slack and PagerDuty page once for an incident, which the changelog says. That an endless alert holds back a customer's later pages was only in the journal, and is now in the manual.
- The API's schemas were compared with 0.5.0's by their fields. Only `may_change_action` is gone. It had no upgrade step, and nor did the lists of sources, which became estimates. Both now have one.
- Cutting drops around trusted sources would have put 80 blocks off by 10 s on a slow router. It was [paced](safe-routes.md#the-pace-of-cuts) after this reading.

## A third reading

Another independent, model-run reading judged the rows and tests that changed between 2c9930cd and 918d83d2. It ran one new test, of ended cuts.

| row | way | verdict |
| --- | --- | --- |
| a restart at a full edge | 1 | Agree. The wider matches are [read from GoBGP](matches.md#an-edge-that-is-short-of-routes), and the test has eight cases for its one. |
| a trusted source until a new drop is cut | 2 | Agree, weakly. It is fixed within 200 updates. That border is a choice, but [the pair](safe-routes.md#what-cannot-be-had-together) exists at any border, and the sparing route still goes first. |
| a block behind the withdrawals of cuts | open | **Put back.** Its fix traded a late answer for a wrong one: when 18 drops were narrowed, their old routes stayed for up to 3 s and were not listed. Ends took the same path. The reader took that pacing out. |
| pulsing TCP | 2 | Narrowed then, and it has ended since. Pulses under 200 ms are fixed. |
| a late copy | 4 | Agree. Up to five minutes, a copy is found in 320 ms, and a new feed waits 500 ms. The alert beyond that is tested for each kind of clock. |
| mixed link headers | 2 | Agree, weakly. Two interfaces are fixed. Two depths on one send the records of a router that counts IP bytes, as INTERFACE.md has it, and that side is held. The reader added the test and the manual's line, which were lacking. |
| the understated mimic | 1 | Agree. Its test is unchanged. |
| a burst of one second | open | **[Put back in part.](#the-stretched-burst)** Four causes are fixed. |

### The stretched burst

The two promises contradict each other only for a step near 99 ms, at a worth of 150 to 180, behind a router that stamps its flows as they leave. Elsewhere one answer meets both.

- Under a worth of 150, only 0.75 times a limit is protected from chance. [The ramps that were measured](proved-moves.md#bursts) differ only where sampling rates are mixed, which the samples show.
- A step of up to 70 ms gives a count that chance gives less than once a year. That the budget for chance is spent is a choice of the design.
- Where stamps are true, the step leaves a hole that random sampling at that count does not.

### Its changed tests

| change | verdict |
| --- | --- |
| A burst's blocks may be behind 200 updates of cuts, where they were behind none | Less strict, and justified. A lone drop cannot be told from a burst's first, and the enforcer sends every block at once. |
| Four other tests of cuts follow the new pace | As strict. Their steps are larger, and they settle sooner. |
| Five tests of pulses, copies, link headers and the mimic are no longer expected to fail | As strict. |
| `check_burst` excuses a burst whose stamps fail the test of chance | **Not justified,** as above. It also covered the flood of two seconds, which nothing excuses. |
| Windows allow for steps that do not show, and for an agent's backlog up to the stated precision | Justified by INTERFACE.md. Twins are built for a step, a level delay and a backlog. Seeds 5017398 and 6009527 pass only by the new check. |
| Drift of 4 ms for 1, a coarse router's stated precision in worlds, and a delay from the start | Justified. |
| A delay's end is blurred by a second pause, and every stall's allowance begins 100 ms sooner | **Not justified.** Neither has a twin, and the second is argued only where another stall came before. |
| The model detector gives caution to crossings alone | As strict, since the real one does. |
| `check_starved` leaves windows out | As strict on blocks. Its windows have an open row, and must be judged again when that ends. |
| `cancels.rs` excuses a block that a steady twin is owed | Justified, weakly. The twin may add a flow 50 ms after its header's time, which INTERFACE.md does not foresee. |

## A fourth reading

A last independent, model-run reading judged the rows that changed between 918d83d2 and 53d73813, and the latest changes to tests. It ran [a survey of new seeds](last-survey.md), and built the twins that were lacking.

| row | way | verdict |
| --- | --- | --- |
| pulsing TCP, for pulses of over 200 ms | 2 | Agree. Its twin is a vector, which the first filter must cover. It is [given back](sparing-the-usual.md#longer-pulses) once the export shows its end, but not by a rule with whole kinds or a rate limit. |
| a total's first rules | 3 | Agree. Their [bias is fixed](customer-totals.md#the-lucky-rows), and a test holds what chance leaves to a second after its proof. |
| a starved agent's blocks | open | **Put back in part.** Nearly all are way 2, by a twin that sends the same bytes, and they are no rarer than before. One new seed's twin is not owed its block. |
| a starved agent's windows | open | **Put back in part.** Nearly all are way 2, but two new seeds have no such excuse. |
| three quarters behind a draining agent | open | **Put back.** A new seed is of the very kind that had left the row. |
| wrong windows behind prompt agents | open | **Put back.** Seed 54029127 is way 3, but others fail. |
| two seconds behind flow records | open | **Put back.** Its seed is fixed, but another fails. |
| a steady cache's records | 1 | Agree. |
| a step back behind uneven scans | open | **Put back in part.** Of 57 blocks, 50 have a twin. |
| an uptime that stands still as a path drains | open | **Newly listed.** It had been made an exception with no test, and only a long stall has a twin that is owed the block. |
| over 128 bytes of link headers | 2 | Agree, as for mixed depths. INTERFACE.md has flow records count IP bytes, so those are longer packets' records. The reader added the manual's line. |
| storms | open | Listed as late. The misses are fixed up to 20,000 victims, and way 4 beyond. No run has shown the alert fire. |
| half of the processor time | open | Listed, in three rows. |
| seen: a flood missed in a pause of pmacct | 3 | Agree, weakly. The likely cause was recorded and is tested, but the first report's datagrams are gone. |
| seen: seed 5034000037 | 3 | Agree. The window was partial, and may hold its neighbour's records. |
| seen: blocks too wide under held replicas | 5 | Agree, on 27 runs. |
| seen: a restart, a death and a lost connection | 5 | Agree, weakly. There were two runs, on a build from before the last changes. |
| seen: benchmarks that did not end | 1 | Agree. The judge was slow. |
| seen: 383 floods missed | open | **Put back.** It was [reproduced](whole-carrier.md#the-benchmarks-own-faults), and the row that was said to cover it spoke only of late blocks. |
| two complete windows for one second | 1 | Agree. It was [found and mended](copies-under-faults.md) before it had a row, as were the next two. |
| a reading at twice the truth | 1 | Agree. |
| two routers taken for copies | 1 | Agree. |

### The last changed tests

| change | verdict |
| --- | --- |
| A silence of up to 250 ms inside a window leaves the twin's window undisturbed | **Not justified,** since that twin is disturbed and is owed no complete window. It was taken out, and no listed seed needed it. |
| Delays that whole seconds hide may add up | **Not justified,** since their sum shows and has no twin. It was taken out, and no listed seed needed it. |
| An agent that sends only counters for two turns gets its twin's block | Justified. The twin is built for each run, and it is the first pair in the guarantees. |
| A prompt agent gets its twin's windows until a silence shows | Justified. That twin is steady. |
| A window may be off by 50 ms more than its precision, which need only cover a sample's way to the edge | Justified by INTERFACE.md. |
| Worlds excuse a block that the steady IPFIX twin is owed | Justified. Its datagrams are compared up to that block's deadline. Its past is that of the faulty router, until 5 s before the traffic that counts. |
| A collector's hole may end 150 ms before a period's start, or 15 ms after | Less strict, and justified. Holes are shorter, and the 555 ms that all collectors share just prove twice a limit. |
| A rationed replica's test has staler alarms, and no thinning of its own | As strict. |
| Two tests of storms begin 200 and 240 ms sooner | As strict. Victims still wait, and the deadlines are as long. |
| The benchmark lists a storm's rules sooner | As strict. |

The other changes to `guarantees.md` since 0.5.0 are INTERFACE.md's own limits on slack, or were agreed by the earlier readings. Two pairs outside its table have no test of equal bytes, since the field that would differ is not exported.
They are whole flows whose sampling is not announced, and long flows with no start that expire in turn.

### Tests that changed between the last two readings

The third reader judged these as they landed. It read the code of each, but for the three other checks of the simulator and the soak's added floods, where it went by the authors' accounts.
What that reading had called unjustified was taken out, and so were the twin's 50 ms.

| change | verdict |
| --- | --- |
| A flow record's window is excused if a steady twin's is right | Justified by INTERFACE.md. |
| Agents' windows allow for 15 samples of backlog, and a stall of 100 ms | Less strict, and justified. Such an agent is steady, and blocks get no allowance. |
| New matches are judged by the shape that the export has shown | Justified. No choice can know a later one, and a new check demands that it is stopped within a second. |
| A service and its mimic may leave 1.1 times a limit worth under 100 | Justified by chance, weakly, since the seed needed only 1.007. |
| Three other checks of the simulator allow for a clock's error in partial windows, a lost datagram, and collectors that are cut off | Justified by INTERFACE.md. |
| Two scenarios and the soak let a missing collector or edge that carried a flood hold its rule | Justified by INTERFACE.md. New floods that they did not carry keep the old deadline. |
| An edge that is out of reach need not follow a change of shape, and curves allow for an agent's slack | Justified. |
| The soak adds floods after its last fault, and cuts a short run's floods to its time | As strict. |
| `complete_window_gains_later_traffic` sums two windows if its agent was held up to their edge | Justified by the 50 ms. Any other run is judged as before. |
