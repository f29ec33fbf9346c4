# The final check of 0.6.0, from outside

The [list of promises](../checker/README.md) and the checker's soak were brought up to date from the brief, the interface and the manual, without reading floodwall's code.
The soak now has dual export, an agent with slack, nftables and FlowSpec edges, floods on services, operators' matches and changes of plan. That page also says what no run can check.

Every run was on one 32-vCPU virtual machine, which builds and other tests kept at a load average of 25 to 590. The runs had a higher priority than that work.
Each says how late its own routers ran, which tells a starved checker from a slow cluster. It does not show whether the nodes got all the processor time that they asked for.

## The final runs

They used the release build of 53d73813 and the checker of adc82feb, with every deadline on. The seeds were chosen beforehand, and each ran once, beside the project's whole test suite.
Two more mends came after that commit, to rules that end late after a cut and to replicas that refuse questions on a busy machine. Only the soak with seed 60611 had them.

| run | seed | result |
| --- | --- | --- |
| the thirty-minute soak | 60601 | **Failed**, on three wrong figures and five late or poor results. |
| the same on the final code, f103ef75 | 60611 | **Failed** in the same four ways: `collateral` in 27 answers, one low point of a curve, a service that lost 36%, and a controller that took 10.1 s to return. All 2,592 floods were seen blocked within 1.21 s, and no block was false. Rules ended a median of 230 s after their floods. |
| the 119 scripted scenarios | 60602 | 113 passed, and **six failed.** |
| `upgrade` from 0.5.0, `ten-minutes` and `long-hold` | 60602 | All passed. |
| `chance` | 60602 | **Failed** on 49 requests that got a 503 from replicas short of processor time. No innocent was blocked, and no flood was missed. |

The soak had 285 faults, 88 changes of plan and 422 acknowledged orders, at 82,000 records a second. Its routers were at most 188 ms late, and its syncs took at most 44 ms.
No flood was missed, late or falsely blocked. The 2,592 that are timed were seen blocked at every reachable edge in 0.75 s at the median, 1.45 s at the 99th percentile and 2.22 s at most, by listings 0.25 s apart.
No count was out of its bound, 1,563 of 1,893 windows were complete, and no rule, minute, order, change or event was lost. The kernel and the router each agreed with their listings on about 410,000 packets.

| the soak's findings | what happened |
| --- | --- |
| `collateral` is true. | Two of 546 rules on services said 0, where their matches hit 21% and 30% of the service. The latter's flood began 4 s after a collector's pause. |
| A curve is right, or marked. | One of 81,187 complete points was 4% low, in the second in which its limit was lowered, 7 s after a collector's pause. That is K below. |
| A rule spares what it can. | One service, under that same rule, lost 22%, where 20% is allowed. The mean was 0.1%. |
| A node comes back within 10 s. | Four controllers took 10.5 to 17 s on empty disks, from the middle of the run on. |

Rules outlived their floods by 185 s at the median and 1,088 s at most. The interface allows that, since each fault of a collector that carried a flood restarts its quiet count. Only 37 of 3,063 records gave their figures upper ends.

A record has upper ends only if every router and edge reported each of its seconds, since a pulse could lie in a missing one. This soak had a fault every 6 s. Later runs of `regressions/soak/load.py`'s first version, before 0.7.0, showed that faults are the cause. With no faults, 34 of 34 automatic rules' records had upper ends. With 15 and 23 faults in four minutes, 10 of 109 and 11 of 117 had. With no faults, 32 of 80 operators' rules had none, and 31 of those stood for under 3 s. Four of eight alerts had none, which was not traced.

| scenario | routers late by | what happened |
| --- | --- | --- |
| `storm-v6` | 45 ms | **A flood was missed.** Beside 50,000 victims, another customer's flood at 20 times its limit had no rule when the run ended 15.6 s later, though the budget had room. Three more took 5 to 14 s. 6,321 victims had neither a filter nor an alert after 10 s. Collectors gave up their counts. |
| `staged-fleet` | 38 ms | A NetFlow v9 router that exports to one collector was said to be "handed over between two collectors" for most of the run. 101 undisturbed windows were partial, and 561 rules had not ended when the run did. No count was wrong, and every flood was blocked in time. |
| `storm-v4` | 52 ms | Collectors gave up the counts of 25 windows, and three requests got a 503. Every flood was blocked in time. |
| `thousand-floods` | 167 ms | 16 floods were detected after over a second, five windows were partial, and six requests got a 503. All were blocked within 1.8 s. |
| `surges` | 2,482 ms | One flood was missed and others took up to 7.5 s. Its routers were behind for 8.7 s on end, so the run proves nothing. A rehearsal missed the same flood with routers only 95 ms late. |
| `socket-drops` | 843 ms | Its routers were behind for 6.7 s on end, so it proves nothing. It had no other finding. |

The missed floods, the wrong figures and the handover were not traced, and are in the README's known issues.

## Rehearsals

A soak's length is its `--seconds`. Builds marked "dev" are less optimised. A seed was run again only on a later build, to see a mend work. The letters are explained below.

| build | run | seed | result |
| --- | --- | --- | --- |
| 918d83d2, dev | soak, 130 s | 60201 | Failed: A, B, C, and the checker's mistakes 1 and 2. |
| the same | soak, 420 s | 60202 | Failed: B, D and E. A replica took 19 s to come back on an empty disk. |
| the same | soak, 1,800 s | 60203 | Failed: A, B and G. In one minute of slow commits, a controller took over 30 s to come back, controllers listed matches that the edges had replaced, orders ended late, and two services were dropped. Late in the run, four controllers took 10 to 14 s to refill their disks. |
| the same | the four new scenarios | 60102 | All passed. |
| the same | the 119 scenarios | 60101 | 107 passed. `fleet` failed for F, and `services` for H. `nftables-edge` and `minor-collectors` were outdated. `staged-fleet`, `restore`, `escalation`, `dual-old-shard`, `surges` and both storms were late, and `tokens-and-audit` revoked too few tokens to judge. |
| the first release build, before any mend | `nftables-edge`, `restore`, `escalation`, `tokens-and-audit` | 60105 | The last two failed on elections of 12 s, in the same minute as that soak's slow commits. |
| the same | `minor-collectors`, `escalation`, `tokens-and-audit` | 60106 | All passed, with the disk timed. |
| dbbbda56 | `upgrade`, `ten-minutes`, `long-hold`, `chance` | 60107 | `chance` failed on 41 answers of 503 and two partial windows, with routers 200 ms late. |
| the same | `fleet`, `services`, `surges`, `storm-v4` | 60101 | All failed: F, H, a missed flood of 2.7 s, and blocks after up to 7.5 s. |
| the same | soak, 130 s | 60201 | Failed: G, I and mistake 3. |
| the same | soak, 600 s | 60204 | Failed: B, J and mistake 3. |
| the same | soak, 1,000 s | 60205 | Failed: B, G, J, and mistakes 3 and 4. |
| the same | soak, 60 s | 60206 | Failed: mistake 5. |
| f60fe2aa, dev | `fleet`, `services` | 60101 | Both passed. |
| the same | soaks of 130, 600 and 60 s | 60201, 60204, 60206 | All passed. |
| the same | soak, 300 s | 60207 | Failed: K. |
| the same | 39 scenarios of clocks, sFlow, dual export and detection | 60108 | All passed. |

`fleet` was also started once more with seed 60101, and stopped after ten seconds of traffic, to capture two routers' export.

The slow minute struck three separate clusters at once, and the kernel showed pressure on the disk afterwards. So other work's writes are the likely cause, which is not proved. Runs now time their own syncs.

| | what the rehearsals found | afterwards |
| --- | --- | --- |
| A | After a collector's cut, replicas had counted different copies of a dual export. A complete window had two totals, and said `revised` in some answers. | Mended. |
| B | An attack's record held up to four seconds from before its row joined, or one from before its limit was lowered. | Mended, the second at the second attempt. |
| C | A flood changed its shape just after a replica had restarted, and its rule then dropped the whole service. | Mended. |
| D | A dual export counted twice in attacks' curves and peaks, five seconds after a collector's restart. | Mended. |
| E | The first filter of a flood at six times its limit left 1.22 times that limit, for under a second. | Made rarer. |
| F | Two routers that shared no four records in a row were taken for copies. Complete windows were 10% low, and no rule ended. | Mended for that seed at the second attempt. `staged-fleet` above looks like the same kind. |
| G | `collateral` was 0.5 to 1.0 where the truth was 0, after a replica's restart or cut. | Mended at the second attempt. |
| H | Behind a v5 or v9 router that had shown no short packet, a flood that differed only in length got all of UDP dropped. | Mended. |
| I | `edges_complete` was true for a rule that ended while its enforcer was dead, with 10 of 13 drops. | Mended. |
| J | A curve's first point was complete and lacked the share of a collector that had just been cut off. | Mended. |
| K | A curve's point was complete and 1.5% to 6% low. All three were within 2 s of a change of the target's row, and within 5 s of a collector's return. | Not traced. It is a known issue. |

## The checks can fail

Each new check of the soak has a test that spoils one thing in a faultless record, and sees it caught.
0.5.0 cannot show that, since it refuses the new settings: the four new scenarios failed on it with seed 60103, but three never started.
They were therefore also run, with seed 60104, on a wrapper that quietly ignored totals, outbound limits, declarations and drains. All four failed for those promises.

## Where the checker was wrong or outdated

| | mistake | now |
| --- | --- | --- |
| 1 | A probe was known by its last two bytes, so a datagram of export was taken for one that had passed. The kernel's own counters showed it. | The whole payload must arrive. |
| 2 | A row's `hold` was added to its flood's end, and not to a count that a fault had restarted. | It takes the place of the 60 s everywhere. |
| 3 | A curve behind the agent with slack was held to its datagrams' times. | Its samples may have passed up to that slack sooner. |
| 4 | Every record of a long soak had met a fault, so none had an upper end to judge. | Twelve more floods come after the last fault. |
| 5 | In a short soak, drops were posted after the floods' time. | Floods are cut to that time. |

The interface now lets a missing collector or edge that carried any of a flood be taken for all of it. `minor-collectors` and `nftables-edge` forbade that. Both keep their faults, and hold the old deadline on new floods that the failing nodes did not carry.
Their old floods must go within 66 s of those nodes' return. In a soak, the same holds for an edge that dropped some of a flood, and an edge that is out of reach need not follow a flood's new shape until 10 s after it is back.
