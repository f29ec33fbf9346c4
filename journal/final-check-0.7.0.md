# The final check of 0.7.0

Independent, model-run tests checked the release build of 7e80d864. More bugs were fixed afterwards, and only [a part of the check](#the-second-check) was repeated. **Neither check passed.** The rest of this page, up to that section, is about the first. The longest runs missed no flood, broke no count's bound, and lost no acknowledged write or saved minute. But they showed new wrong figures and late answers, which are in the README's [known issues](../README.md#known-issues).

All runs shared one machine with 32 cores, and at first also with the whole test suite, the simulator and the fuzzers. That was a mistake of planning: the load average was from about 40 to 850. So a missed deadline here may be the machine's, and the check should be repeated on a quiet one. No check, seed or limit was changed, and every run is given.

## Long runs

| run | seed | result |
| --- | --- | --- |
| the checker's `soak`, 1,800 s | 60601 | **Failed.** Under 245 faults, 2,592 floods were blocked in 0.89 s at the median, 2.51 s at p99 and 3.38 s at most. Its routers were up to 614 ms late. |
| `regressions/soak/load.py --faults rough`, 1,800 s | 70701 | **Failed,** with 43 breaches that are real, in 70,657 requests under 244 faults. The slowest block took 2.07 s. |
| further checks of that record | | There were 9.2 million, and no breach. Three of these checks were corrected on an early part of the record. |
| `staged-fleet` | 60602 | Passed. It had failed on 0.6.0. |
| `ten-minutes` and `long-hold` | 60602 | Passed. |
| `upgrade` from 0.6.0 | 60602 | **Failed.** The window in which the replicas were starting was refused 105 times. |
| `chance` | 60602 | **Failed.** One of 290 first filters left 1.5 times the limit, for under 0.9 s. No innocent host was blocked. 0.6.0 passed one run. |

`check.py` gave 97,931 breaches for that record. All but the 43 are its own faults, since it takes no target to be flooded twice, and the latest 1,000 attacks for all of them. So the final form of the early attack records was not judged. The scripts [have been mended](bugs/long-runs-were-misjudged.md) since.

The two soaks showed these, and none was traced.

- Two rules gained needless matches that hit 24% and 31% of a service, and one listing of each gave `collateral` as 0. One came just after a replica had restarted, and lasted about two seconds. The other cost its service 27%.
- A total blocked four hosts where three would do, while two controllers were down.
- Restarted controllers waited to copy attack records, on empty, old and current disks alike. Five took over 30 s and two over 60 s, and one took two minutes. All came under the heaviest load.
- Sixteen undisturbed windows were partial for a handover between two collectors, fourteen of them while the routers were on time. Two windows were refused after two replicas and two collectors had failed together.
- The nftables edge listed two floods after over 3 s, and four more over a second after its kernel had dropped them. One detection took 1.18 s, and seventeen windows and a minute were partial while the routers were late.
- While syncs took up to 0.8 s, five rules were listed late, one listing lagged its edges by 3 s, and orders ended up to 5 s late. Two orders also ended 4.5 s late as a controller was drained.

## Scenarios

Of the other 118 scenarios, with seed 60602 and deadlines on, **101 passed and 17 failed,** all by lateness and none by a wrong answer. `surges --seed 60101` passed. The runs on 0.6.0 came later and under less load, so their passes show no new bug.

| scenario | what happened | on 0.6.0 |
| --- | --- | --- |
| `storm-v6` | Four floods took up to 14 s, and 4,281 victims had neither a filter nor an alert after 10 s. | not run |
| `storm-v4` | 8,130 victims had no filter after 10 s, and 1,692 after 25 s. | 1,476, and then none |
| `overload` | Two floods took 3 to 4 s. | not run |
| `surges` | One detection took 1.15 s, and 16 windows were partial. | failed, with low counts |
| `wide-row` | Five rules ended late, and two of them outlasted the run. A second run passed. | the same two stayed |
| `minor-collectors` | Sixteen rules outlasted the run, with routers 578 ms late. | failed |
| `dual-old-shard`, `long-flows` | 17 windows and one were partial. | failed |
| `late-records`, `dual-growth`, `drains`, `warming-collectors` | From 2 to 10 windows were partial, with routers 93 to 611 ms late. In `drains`, `status` also listed a problem for 11 s. | passed |
| `tight-recovery`, `power-cut` | Three requests and one window were refused. | passed |
| `shard-outage`, `coming-back` | Four rules were listed tenths of a second late, while syncs took about 0.3 s. | passed |
| `five-controllers` | An emptied controller took 10.7 s to serve. | passed |

## Scripts

| run | right | wrong | not judged or failed |
| --- | --- | --- | --- |
| the 261 scripts of 0.6.0's known bugs | 253 | 4 | 4 |
| the same with their triggers left out | 249 | 1 | 11 |
| `regressions/run --timed` | 134 | 24, of which 20 are known issues | 1 |

Those that were not as expected were played once more, under less load. Most were then right. Among those were `export_policy_stops_the_edge`, which had blocked after 11.6 s, and `rationed_and_cut_replica_hides_rows`, which had blocked none of 12 floods in 20 s. So were `complete_window_gains_later_traffic` and its control, `restart_doubles_complete_windows`, and `flow_cache_rule_takes_innocent_protocol`, where one of eight filters had dropped the steady UDP and left the TCP flood. These were not:

| script | what happened |
| --- | --- |
| `rebooted_machine_never_rejoins` | It is a known issue, and was not played again. |
| `routers/caution_costs_a_cache_no_flood` | One of sixteen short floods was missed in both runs, and on 50277716. 0.6.0 blocked all, so the fixes to [flow caches' clocks](unshown-steps.md) are the likely cause. |
| `detect/row_carved_out_of_a_cover_lets_floods_through` | Four floods had no filter for 20 and 50 ms. 0.6.0 had such a gap in one of five runs. |
| `stress/odd_routers_stall_a_shard` | Seven and then five floods took over 3 s, and three were unblocked after 6 s. On 0.6.0, twenty were late. |
| `gobgp4_sends_the_block_before_what_it_spares` | It was not judged, since it needs GoBGP 4. |
| `restore_deletes_attack_records_by_old_retention` | It was not judged, since its controllers did not age by a day as it expects. The record survived. |

The upgrades from 0.3.0, 0.4.0, 0.5.0 and 0.6.0 by the changelog's steps kept every entry, and the edges kept their filters. The manual's backup, restore and rotation of keys were right too. The demo ran from a fresh clone.

A full run of CI on a slightly earlier commit failed nine scripts, when these checks began beside it. Their routers were no longer steady, and all nine were right on the release at a higher priority.

## Seeds

**Only 2,225 of the 10,000 simulator seeds that were planned ran,** from offset 870,000 in each of eight ranges, and four of them failed. So did one in a batch that was stopped. The late ends were [traced afterwards](bugs/late-ends-in-four-seeds.md).

| seeds | what fails |
| --- | --- |
| 870272 | A SYN flood's rule also matches UDP. Nearly every node restarted as that flood began. |
| 4000870147, 4010870096, 4010870175 | A rule ends late, or not within the run. |
| 3000870303 | A rule has not ended when the run does, after rows have moved between shards. |

`known_issues.rs` expects all but 4010870175 to fail. Of 10,000 planned seeds of dual export, 1,800 ran from 800,000, calm and with restarts. None gave a false block, a missed flood or a wrong complete window.

[Fuzzing](fuzzing.md#070) found one more overflow, and [the costs](cost-of-the-fixes.md#the-release) were measured on an idle machine.

## The second check

The two long runs were repeated with the same seeds on the release build of 5b235516, on eight cores of their own. The test suite ran on the other 24. The release differs from that build by one message, and by [a fix that was undone](bugs/collateral-said-zero.md#what-remains). The checkers were unchanged, except that `check.py` can now judge so long a run. The fixes' authors started these runs.

| run | result |
| --- | --- |
| the checker's `soak`, seed 60601, 1,800 s | **Failed.** Under 285 faults, 2,592 floods were blocked in 0.76 s at the median, 1.50 s at p99 and 2.28 s at most. Its routers were up to 101 ms late. |
| `regressions/soak/load.py --faults rough`, seed 70701, 1,800 s | **Failed,** with 109 breaches in 79,517 requests under 258 faults. The slowest block took 1.75 s, and none of 5,148 acknowledged writes was lost. |

None of these breaches was traced.

| run | breaches | what was seen |
| --- | --- | --- |
| `soak` | 1 | A flood's matches left 1.91 times its limit, 0.71 s after it began. |
| `soak` | 1 | An edge's count of drops was 5 for a true 10, and was not marked. |
| `soak` | 4 | A restarted controller took 10 to 14 s to serve. |
| `load.py` | 24 | An edge lacked a filter in mid-flood. Those that were read came just after two controllers, and then that edge, had been cut off. A run before the later fixes had six of this kind. |
| `load.py` | 20 | A record had more drops than the edges had reported. |
| `load.py` | 1 | The lower end of an outbound alert's volume was above the truth. |
| `load.py` | 61 | An order was listed after its end, by 2 and 4 s in those that were read. |
| `load.py` | 3 | A window was refused after two replicas had restarted. |

The other scenarios, the scripts of 0.6.0's known bugs, new simulator seeds and the fuzzers were not repeated. The test suite's upgrades from all four releases passed, and [the costs](cost-of-the-fixes.md#the-release) were measured again.
