# The final check of 0.8.0

The checks were listed and prepared by a model-run tester who wrote none of the product's code.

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

The interface also allows an overloaded node to thin its datagrams, and names `sync --from-gobgp`. This release has neither.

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
