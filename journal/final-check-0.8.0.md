# The final check of 0.8.0

**The check failed.** It found no loss, and every upgrade was right, but it found wrong answers that are [still open](bugs/still-open.md). Model-run testers who wrote none of the product's code listed, prepared and ran the checks, on the final product code. Its timings are [in the manual](../docs/performance.md).

## The promises, and what checks each

The promises come from the brief, the operator's interface and this release's manual. The letters are the groups of the list of promises that was made for 0.6.0. *The checker* is [the black-box checker](../checker/README.md), the load scripts are in [`regressions/soak`](../regressions/soak/README.md), and *scripts* are those in [`regressions`](../regressions/README.md).

### Those that 0.7.0 made too

| promise | under load and random faults | also |
| --- | --- | --- |
| A flood is blocked within 3 s, and nothing else is (B, D). | The checker's `soak`, `load.py`, `rows.py` and `copies.py` | The simulator, and the checker's `chance` |
| A count keeps its bound or is marked, and nothing counts twice (C). | `soak`, `load.py` and `copies.py` | The simulator and the benchmark |
| A saved minute never changes, and is never lost (M). | `soak` and `load.py` | The simulator, which alone loses unsynced writes |
| A rule keeps its id, survives any crash, and ends after its quiet time (R). | `soak`, `load.py`, `rows.py` and `handovers.py` | The simulator's sieges |
| An edge drops what it lists, and keeps its filters (E). | `soak`, and `load.py --bgp` | The edges' tests with real GoBGP, BIRD and nftables |
| Routers' faults cost time, and cause no false block (X). | `copies.py`, and `load.py --lossy` | The checker's scenarios, and scripts with real exporters |
| A node comes back on its own, an old or an empty disk (N). | `soak` and `load.py` | The simulator |
| A plan takes effect whole, at one second (G, Y). | `soak`, `load.py` and `handovers.py` | Scripts |
| Writes have one order, tokens hold, and hooks miss no event (A, H, J, S, T). | `load.py` and `soak` | The program's tests |
| Matches spare the service, and `collateral` is true (K). | `soak`, `rows.py` and `collateral.py` | The benchmark |
| Totals, outbound floods and unlisted addresses are judged (L). | `load.py` | The simulator |
| An attack's figures hold the truth between their ends (I, U). | `soak` and `load.py` | Scripts |
| An attack says where its flood comes from (Q). | Nothing | The program's tests, and scripts |
| Each earlier release can be upgraded, and a restore brings all back (O). | `load.py --stops 1 --upgrade NEW` | The scripts in `manual` |
| Storms and overload keep their stated figures (V). | Nothing | The checker's `storm-v4`, `overload` and `surges`, and the benchmark |

The gaps that were found in 0.7.0's checkers are closed. `check.py` fails a flood that began in a fault and was never blocked, and a partial window that counts twice. It owes blocks by what was sent, and reads the routers' routes.

### New in 0.8.0

Those with an id are checked under that name by `changes.py`.

| promise | what checks it |
| --- | --- |
| RW1: An acknowledged change of a row is never lost, and a repeat under one key is made once. | `changes.py`, and the benchmark's writers |
| RW2: A change is stale only if its own customer has changed. | `changes.py` |
| RW3: A row counts from exactly the second that its answer names. | `changes.py` |
| RW4 and RW5: Changes are in force within 10 s, and windows stay complete. | `changes.py`, at a few changes a second in a small plan. The tier-1 preset holds the first at ten a second, and only prints the second. |
| LK1: A link's count is exact or marked, and copies count once. | `changes.py`, to within six records a second, for NetFlow v5 only |
| Covers stay inside their row, come only when places are short, and leave no gap. | `rows.py --budget`, the checker's `budget` and `route-budget`, and the simulator's storms |
| A storm's pulse is stopped within 3 s at every edge. | The tier-1 preset |
| A slow edge's `routes_per_second` brings covers sooner. | The simulator's storms, and the edges' tests |
| Reports that replicas add up count each drop once, and end no rule early. | `load.py --edges 16`, in one site |
| `floodwall upgrade` loses no filter and no count, and blocks within 5 s. | `upgrades.py`, with one fault at a time |
| A backup of a running cluster has all that was acknowledged. | `backups.py` |
| Usual traffic is remembered for ten minutes, also through a restart. | Scripts in `matches`, and the services in `soak` |
| Lasting traffic under its limit is not blocked by chance. | The checker's `chance` |
| `link_alert`, `unusual` and `warn_at` warn in time, and end after five calm minutes. | Tests of their cores only |
| `describe`, `communities`, `/metrics/customers` and syslog do what the manual says. | The program's and the edges' tests, and no load script |

`sync --from-gobgp` is checked by `prefixes_follow_bgp`, with no fault in the cluster. The interface also allows an overloaded node to thin its datagrams, which this release does not do.

## The benchmark's judge

The judge was changed for the tier-1 preset, and was reviewed only afterwards. It took several things that it had not seen for successes. Each row now has a test.

| what it did | what it does |
| --- | --- |
| A filter that no sweep saw was taken to have reached every edge with the polled one. | A pulse is timed by the first filter that was seen at every edge. If only an unseen one could have been in time, the pulse is *unknown*. |
| A filter that was removed later did not have to reach every edge. | It must, if it stayed long enough for a sweep. Otherwise it is unknown. |
| A wiped edge was excused for rules that it had owed before. | Those are unknown, unless a sweep saw them first. `--list-at` adds a sweep just before the wipe. Without it, the floods of about 12 s would be unknown, which is 7% of a short run's. |
| A cover's `installed_at` was believed. | It is held to the polls, as any other filter's is. |
| A leave that got a 404 was in force at once. | It is in force with the newest plan. If that was its first try, the row's acknowledged join was lost. |
| A run that tried no change met the goal for changes. | It fails. |
| A plan of 520,000 rows had three audited windows, and a small one 24. | Both have 24. Each keeps a seventh of the large breakdowns' rows, in turn, so every row is still checked three times. Keeping all would take about 700 MB. |
| Any customer file that held the scenario's rows was taken for its own. | It must have no other row. |

The report prints the unknown blocks, and fails if they are over 1%, because the goals are for the 99th percentile. At a fiftieth of the tier-1, for 120 s with no fault, none of 20 floods and 200 victims was unknown.

Three things are still not judged. A gap between two filters shows only at the polled edge. A run passes with one complete window, so read that line. And a whole breakdown may take 3 s for each 100,000 rows.

## Checks that were wrong

A change of one customer is now stale only if that customer has changed. `check.py`, `check_handovers.py` and the checker's `first-week` still required a refusal after a change of any other. They now require it after a change of the same one, and `spoil.py` shows that `check.py` catches that. `check_handovers.py` also misread the audit log's new list of removed orders.

`programs_for_050` compared the `# TYPE` lines of two versions' metrics. `floodwall_build` had the type `info`, and is now the gauge `floodwall_build_info`. Its one series has had that longer name, with the same label and value, all along, and no manual named either. So every query still works, and the script was at fault. It now reads an `info` as that gauge, and still fails if the series goes.

## The early pass

These ran on an optimised build of 2051291e, on four cores of a machine whose load average was 50 to 110. So lateness means little. **They found three wrong answers.**

| run | result |
| --- | --- |
| `load.py --seed 70701 --seconds 900 --faults rough` | **Failed.** In 39,034 requests under 127 faults, nothing was lost, and the slowest block took 1.78 s. One total got too many rules, and 17 windows were refused after two replicas had restarted. Four more breaches were the checker's own. |
| the checker's `soak --seed 60601 --seconds 900` | **Failed, and vacuous,** since its routers were up to 2.7 s late beside builds and other runs. A complete minute was low. |
| the same, at a higher priority | **Failed, and vacuous,** since other runs again held its routers up after 600 s. Before that, a complete minute was low. Later a complete window named missing collectors. |
| `load.py --seed 80804 --seconds 100 --faults rough --bgp` | **Failed,** with 28 of those refusals. |
| `load.py --seed 80801 --seconds 120 --edges 16`, and `handovers.py --seed 80802 --seconds 100` | They had no breach once their checkers were mended. The routers sent 23 of the first one's 44 floods too slowly. |
| `changes.py` for 70 s, `copies.py --seed 80805` for 100 s, both with rough faults, and `backups.py` | Passed. `changes.py` caught four ways of spoiling its record. |
| `rows.py --seed 80803 --seconds 100 --budget 20 --faults single` | It saw no breach in 19 covers, but did not judge, since its routers were held up. |

**Complete windows can come from different copies of a router.** Each soak had one complete minute in which a flood lacked one record, of 57,400 and of 21,448. `exports/replicas_splice_two_copies` gives one copy a path that is 10 ms slower, and cuts one replica at a time from one collector. It and its first form were wrong in four of the five runs with ten cuts in which every window was complete, by up to 17 records of 110,000, too high as well as too low. Three runs with five cuts were right, and so were those with no cut or with equal paths. The cause is inferred: the replicas agree on each window by itself, so neighbours can be of different copies, which place a record near a second's edge on different sides. The script is wrong on 0.7.0 too, in two of three runs, though that version's soaks did not show it. The cure is to call a window complete only if it counts the same copies as the one before, which takes a change to what replicas tell each other.

**A total gets too many rules if its flood begins while two controllers are down.** This is the four hosts for three that 0.7.0's check saw. `matches/restarted_controllers_add_up_a_totals_picks` was wrong in three of three runs, for 19 to 23 of 24 customers, and its control was right twice. The cause is inferred: each controller keeps its own record of the picks, so those that return take different replicas' picks, and the leader commits all of their provisional filters.

**A complete window named four collectors as missing,** in two answers whose total was the same as in all others. From reading the code, a replica that takes a sibling's complete copy kept its own list of what it lacked. That is mended, with a test.

The soaks' other findings were not traced. In the first, nine sets of matches left up to 4.5 times a limit, and one point of a curve was low and not marked. In the two together, five restarted controllers did not serve within 30 s, and the nftables edge differed from its listing 15 times. In the second, most old rules stayed until 64 s after that edge's last restart.

## Long runs

Each ran once, for 1,800 s, on the release build of the frozen code, on cores of its own but a shared disk. **All three failed, and none was vacuous.** Each showed a wrong answer, but none a loss, a wrong count, or a late, missed or false block. The judging of both `load.py` records was stopped for time, and run again whole on the same records.

| run | result |
| --- | --- |
| the checker's `soak --seed 60601` | **Failed,** with six findings. Under 291 faults, 2,592 floods were blocked in 0.72 s at the median, 1.08 s at p99 and 1.32 s at most. Its routers were at most 65 ms late. |
| `load.py --seed 70701 --faults rough` | **Failed,** with 114 breaches of six kinds, under 258 faults. Its slowest block took 1.74 s. |
| `load.py --seed 80811 --faults rough --bgp` | **Failed,** with 38 breaches of seven kinds, under 269 faults. |

**Wrong answers**

- **Four of 546 flooded services lost 49 to 93% of their packets.** Each rule had matches that spared its service, and then gained `udp dst-port 443`, which is all of that service, for the rest of the flood. `collateral` became null. The checker files this under `Late`, but no deadline called for it. Each came within 2 s of a replica's return, three times from a cut that spanned the onset, and once from a restart. The cause is inferred: that replica lacks the target's usual traffic, and its choice is added to the others'.
- In each `load.py` run, one total had four rules for three after its flood began with two controllers down. In one, that came before they returned, which the early pass's cause does not explain.
- That second judging found twelve breaches in attack records, which have not been traced. Some peaks' and one volume's lower ends were above the truth, and that volume's record had more drops than the edges reported. One point of a curve was low and called complete. One attack had no incident, and one incident miscounted its attacks.

**Late or refused answers**

- With seed 70701, two orders outlived their ends by up to 11.4 s, in 98 listings. A drained leader handed over, and there was no leader for 8.7 s, though no node had a fault. Five seconds later the orders ended, which fits the respite after an outage. Syncs took up to 0.5 s just then. That they slowed the election is inferred.
- Twenty-one windows were refused 32 times after two replicas had restarted. All were from in or beside a collector's fault, as in the known issue.
- One restarted controller took over 11 s to be ready in the checker's soak. Within `load.py`'s allowance of 60 s, one took 29 s, and three together 48 s. Those three logged that they awaited attack records, which is inferred for the others.
- One window stayed partial for a handover, 6 s after a collector's cut had healed. That it was the handover back is inferred.

Four breaches were the checker's own. A BGP router showed a rule that lasted 50 ms, and a gap of 80 ms between two rules, which the edges' listings were polled too seldom to see.

The early pass's low minutes and differences at the nftables edge did not recur. Ends were hardly judged in the checker's soak, where faults may restart a hold: rules went 224 s after their floods at the median, and up to 1,044 s. Only 28 of its 3,068 records had upper ends.

A review of the checkers found three gaps. None tests that a change is stale through a prefix that it touches. `changes.py` cannot see a repeat that is applied twice. And it allows a link six records a second either way, which it never adds up.

## Scripts and upgrades

Each set had four cores for 12 or 20 scripts at once, which starved it. Unexpected results were played again under less load.

| first run | right | wrong | not judged |
| --- | --- | --- | --- |
| the 280 scripts of earlier releases' bugs | 240 | 12 | 28 |
| their controls | 243 | 9 | 28 |
| `regressions/run --timed`, with its own replays | 193 | 8 | 1 |

Eight of the wrong results are [known issues](bugs/still-open.md): six timed scripts, `rebooted_machine_never_rejoins` again, and `windows_of_dead_collectors_stay_refused`, whose replay was wrong too. The other 21 were right on replay. Two needed a second one: `export_policy_stops_the_edge` first blocked after 4.8 s, and the control of `complete_window_gains_later_traffic` was first wrong again.

**Ten starved runs blocked innocent traffic.** They were of three scripts on dual export, and one each on sampling both ways, steady traffic and flow caches. Others had wrong complete windows, late blocks or a late end. Those scripts' routers probably stalled and then sent bursts, but that was not proved.

Twelve pairs of runs then starved this release and 0.7.0 side by side. Eleven had the same verdict, including a false block of a subnet. In the twelfth only 0.7.0 was judged, and it was wrong. The false blocks with dual export recurred on neither. Starved likewise, this release blocked steady traffic again, and was right on sampling both ways. Two of the scripts on dual export were also right on 0.7.0 under less load.

Of the 57 runs without a verdict, 52 were right on replay, two of them at the second. These remain:

| script | why |
| --- | --- |
| `gobgp4_sends_the_block_before_what_it_spares` and its control | They need GoBGP 4. |
| `restore_deletes_attack_records_by_old_retention` and its control | As on 0.7.0, its controllers did not age as it expects. The record survived. |
| the control of `cover_pushes_other_customers_blocks_off_the_routers` | It waits for 90 routes, as on 0.7.0, but covers now come earlier. All 90 floods were blocked with 89. |

**The upgrades from all five releases kept every entry, and the edges kept their filters.** The manual's backup, restore and rotation of keys were right, and so was `programs_for_050`.

| further run | result |
| --- | --- |
| the three `strain` scripts, alone on seven cores | Other customers' floods were blocked in 0.3 s. |
| 200 new floods of real packets, seeds 9201 to 9205 | None was over its limit after 3 s. The slowest took 2.09 s. |
| the corpus of 13 services and floods | It met every goal. Filters dropped 99.7% of the floods, and 11.8% of the services. |
| ten changes a second in 499,825 rows | All 400 were in force within 6.8 s, and all 40 windows were complete. |
| `prefixes_follow_bgp` with 500,000 routes | It was right. The first table took 65 s, and later changes up to 50 s. |

These times are from one run each, on eight cores:

| command | 500,000 rows | 1,000,000 rows |
| --- | --- | --- |
| `sync` | 10.7 s | 17.6 s |
| `reload`, with every limit changed | 15.5 s | 24.7 s |
| `backup` | 7.0 s | 10.2 s |

The controls in `regressions` were not run. Nor were its untimed scripts, which CI runs, except the known issue `usual_udp_in_a_cache_holds_a_rule`, which is still wrong.

## Seeds, fuzzers and installs

**Of 2,000 new seeds, 13 failed, some with wrong answers.** They were 250 from offset 890,000 in each of eight ranges. None showed a loss, a false block or a panic. Each failure was replayed, but no cause was found in the code. All 13 fail on 2051291e too, so the last changes did not bring them.

| seeds | what fails |
| --- | --- |
| 3000890084 | After the only collector's pause of 39 s, three complete windows are too high (1,027 records for at most 764). A later flood of 3 s is missed. |
| 5000890069 | A one-second burst at 1.5 times its limit is missed, with dual export, 7 s after the routers stalled. |
| 5000890046, 5000890095 | Narrower matches let a stopped mimic through, for 0.6 and 1.3 s. |
| 5000890130 | A mixed flood with a mimic gets matches, but passes for all its 3 s. |
| 4000890029 | A curve says at least 68,000 drops for about 40,000, after an enforcer restarts while cut off. |
| 4000890247 | A curve says exactly 207,000 packets for about 271,000, in a flood's last second. |
| 4000890035 | A row's new owner gets a peak of zero for a flood's last 16 ms. The check may be too strict. |
| 5000890080, 5000890084 | Mixed floods with mimics are stopped 1.3 and 0.5 s late, within 3 s. |
| 2000890055 | A real flood's filter is unlisted for 29 s, while controllers and replicas crash. |
| 4010890009 | A rule ends about 5 s late, after two collectors' faults. |
| 890065 | A window is marked partial for uncertain time, after controllers' faults and congestion. |

All seven fuzzers ran for five minutes, with 9.6 million inputs. Six found nothing. **`stored` failed** its own round-trip assertion three times: a damaged summary with a total for links, but no links, is accepted, and loses that total when encoded again.

| run | result |
| --- | --- |
| The README's demo from a fresh clone, and `packaging/test-deb` | Both passed. |
| `cargo install --locked --git`, and its demo | Both passed, with optimisation turned off to save time. |
| `changes.py`, seed 80812, 300 s, rough faults | It passed, with 2,078 changes under 37 faults. A script error ended the enforcer's faults about halfway. |
| `load.py --edges 16`, seed 80813, 300 s, rough faults | **It failed.** One total had a rule too many at all 16 edges. Its three controllers stopped just after the block, and returned on old disks. |
| `rows.py --budget 20`, seed 80814, 200 s, single faults | It passed, with 23 covers under 18 faults. |
| `backups.py` | It passed, and neither restore lost anything. |

`upgrades.py` was not run. The README's test command ran only in CI, from a fresh clone, where all 3,220 tests passed. No fuzzer covers the backup's reader, or any of the converter but its blocks.
