# Bugs that are still open

This is the README's list, in full. A `known_issue_` name is the start of a Rust test's name, which `cargo nextest run --workspace NAME` runs. It asserts the right behaviour and is expected to fail. A path is a script in [regressions/](../../regressions/README.md), and `regressions/run PROGRAM --known` runs those that have no note beside them.

## Wrong answers and floods that pass

| what goes wrong, and when | test |
| --- | --- |
| Just after a replica returns from a cut or a restart, a rule that spared its service can [gain a match for all of that service](../final-check-0.8.0.md#long-runs), for the rest of the flood. Four of 546 flooded services lost 49 to 93% of their packets in one soak. | [the checker's](../../checker/README.md) `soak --seed 60601 --seconds 1800` |
| After the only collector has paused for 39 s, [complete windows can be over a third too high](../final-check-0.8.0.md#seeds-fuzzers-and-installs), and a flood of 3 s can be missed (1 of 2,000 seeds). It has not been traced. | `known_issue_complete_windows_are_exact_after` |
| With dual export, after a replica has been cut off from one of a router's collectors or has refilled, adjacent complete windows can [hold different copies](../final-check-0.8.0.md#the-early-pass). Records at that second's edge are then lost or counted twice, by up to 17 of 110,000, in complete minutes too. 0.7.0 does the same. | `exports/replicas_splice_two_copies`, in about two runs of three |
| A customer's total gets [one rule too many](../final-check-0.8.0.md#the-early-pass) if its flood begins while two controllers are down, or all three stop just after the block. Every host that is blocked is flooded. | `matches/restarted_controllers_add_up_a_totals_picks` |
| A flood whose rest imitates the service, and leaves its target just over the limit, can [pass for 3 to 8 s](../the-rest-of-a-changed-flood.md). That was 2 of 280 floods of real packets, and [2 of 1,200 mixed floods](../mimics-and-first-filters.md#a-quiet-service-seems-spared-by-luck) in the simulator. | `matches/random_floods_are_stopped` with `IN_TIME=1 EXPORTER=nfprobe SEED=9103` |
| Beside a mimic that leaves its target under the limit, a service with five samples a second [loses over a twentieth of its packets](../mimics-and-first-filters.md#a-quiet-service-seems-spared-by-luck) in two runs of five. | the alarm crate's `bounds::table_of_quiet_services` prints it |
| Narrower matches can [let a stopped mimic through](../final-check-0.8.0.md#seeds-fuzzers-and-installs) for up to 1.3 s, and a mixed flood with a mimic can pass for 3 s (5 of 2,000 seeds). | `known_issue_narrower_matches`, and seeds 5000890080 and 5000890130 |
| With dual export, a burst of one second can be [missed](../final-check-0.8.0.md#seeds-fuzzers-and-installs) 7 s after the routers have stalled (1 of 2,000 seeds). | `known_issue_a_burst_is_blocked_soon_after` |
| An attack's curve or peak can [lie outside its bounds](../final-check-0.8.0.md#seeds-fuzzers-and-installs) after an enforcer restarts while cut off, in a flood's last second, or as a row changes hands (3 of 2,000 seeds). | `known_issue_a_curve_holds`, and seeds 4000890247 and 4000890035 |
| Under rough faults, [a few attack records](../final-check-0.8.0.md#long-runs) have a lower end above the truth, a low point that is called complete, or no incident (12 breaches in two soaks). They have not been traced. | `regressions/soak/load.py --seconds 1800 --faults rough`, with `--seed 70701`, and with `--seed 80811 --bgp` |
| A damaged summary that has a total for links, but no links, [is accepted](../final-check-0.8.0.md#seeds-fuzzers-and-installs), and loses that total when it is encoded again. | the fuzzer `stored` |
| A rule may [drop up to 15% of a service](../mimics-and-first-filters.md) where sparing it would pass over 15% of the flood, though its target would stay under the limit. The goal that 85% of a flood is dropped asks for that, and the promise to spare a service forbids it. | none |
| If an sFlow agent's uptime stands still among other faults, [0.75 times a limit is blocked](../frozen-uptime.md#what-remains) in 6 of 16,000 runs. The guarantees allow under 1 in 1,000. | `known_issue_an_uptime_that_stands_still` |
| Behind an sFlow agent with two delays close together, [3 of 4,000 floods of two seconds](../frozen-uptime.md#what-remains) are missed. It has not been traced. | `known_issue_a_flood_of_two_seconds_is_blocked_in` |
| If undeclared copies become two routers with the same few senders, and one has a sixth of the records or loses a fifth of its datagrams, they [still count once](shared-scan-made-copies-add-up.md), in partial windows. With 3 and 10% loss, a flood that needs both is blocked after 7 and 14 s. | `known_issue_former_copies` |

## Storms and overload

| what goes wrong, and when | test |
| --- | --- |
| At the whole tier-1, [a shard's replicas can fall over 10 s behind](../tier-1.md#the-fifth-run), and then detect nothing. One flood in eight got no rule, no window was complete, and changes were late. | `experiments/tier1_on_machines.py` |
| At a quarter of the tier-1, with 150 ms between sites, ten changes a second [take 16 s at the median](../tier-1.md#a-part-of-the-tier-1), and over 1% are not accepted in 30 s. Blocks take 1.5 s at p99, and a storm's victims up to 3.6 s. | the same with `SCALE=0.25` |
| Where hundreds of edges hold many filters that no commit has followed, a needless one can outstay the promised 10 s by [up to three rounds of turns](../orphans-in-turns.md), which is 40 s with 400 edges and 190 s with 2,000. An edge that misses its turn may have one dismissed unheard. This is known from reading the code. | none |
| In a storm on 50,000 victims, [a quarter take over 3 s](../../docs/performance.md#this-version-against-070), and up to 9.7 s. Three of 100 other floods were missed or did not reach every edge, and one filter lapsed. 0.7.0 had a sixth as many late, and missed none. It has not been traced. | `floodwall bench --preset storm --seed 321` |
| Of 20,000 floods at once on one shard, [up to 12% take over 3 s](../../docs/performance.md#this-version-against-070), and up to 3.6 s. 0.7.0 does the same. | `floodwall bench --preset crowd --seed 1` |
| At a router that installs 250 routes a second, with 150 ms between sites, other customers' floods [take 1.0 s at p99](../covers-ahead-of-need.md#what-remains) during a storm on 10,000 victims. The goal is 900 ms. | none |
| At such a router, a storm that returns just as its covers end [loses some of them](../covers-ahead-of-need.md#what-remains) before its first proof (6,720 victims in one run). Covering them again takes up to 2.7 s. | none |
| At an edge with `routes_per_second`, a storm's covers wait behind the ends that a wide new never-block range demands (2.4 s behind 125 at 50 a second). A drop inside a rate limit waits behind a storm if that limit's own change is queued. | none |
| While one of six sites is silent, mute, deaf or apart, time to block is [902 to 999 ms at p99](../wide-filters-at-a-distance.md#what-remains). The goal is 900 ms. | none |
| Replicas that are held to half of their processor time [block up to 8 s after a flood begins](../performance-0.6.0.md#overload), and 11 s on a busy machine, once a carpet has begun. In [two of five runs](../cost-of-the-fixes.md#the-release), 1 and 10 of 204 floods took over 3 s. A short flood can then be missed, and a blocked one that changes can pass for over 3 s. | `known_issue_a_rationed_replica_judges` |
| When the whole carrier and its simulated routers get only about 24 cores, blocks take up to 26 s, and [one run missed 161 floods](../whole-carrier.md#the-benchmarks-own-faults). Another [missed 383](../fingerprints.md). | `floodwall bench --preset carrier` |
| In a storm on 50,000 IPv6 hosts, on a machine that was busy with other work, [another customer's flood went unblocked for 15 s](../final-check-0.6.0.md#the-final-runs), until the run ended, and others took up to 14 s. After 10 s, 6,321 victims had neither a filter nor an alert. A collector that cannot keep up with a surge there has also missed a flood of 2.7 s. [Neither happened on an idle machine](../dossiers.md#measurements). | [the checker's](../../checker/README.md) `storm-v6 --seed 60602` and `surges --seed 60101` |
| In a storm on 100,000 victims, the benchmark [confirms a rule for only about half](../dossiers.md#a-storm-on-100000-victims), and counts 26 of 100 other floods as missed. Its own slow listings may be the cause. | `floodwall bench --preset storm --storm 100000` |
| When 20,000 floods begin at once and the replicas are far short of processor time, floods are [missed](../more-failures.md#overload). With 0.35 of a core each, one run missed half of the victims and 60 of 150 other customers' floods. | `floodwall bench --preset crowd` |
| When the whole carrier and its simulated routers share 32 cores, the 99th percentile of time to block is [0.8 to 1.9 s](../../docs/performance.md#this-version-against-070), and collectors that are short of time leave windows partial. In one run of three, a flood that changed passed for 4.5 s. | `floodwall bench --preset carrier --kill leader --seed 321` |
| With dual export, the 99th percentile of time to block is [160 to 300 ms longer](../performance-0.6.0.md#overload) when a collector dies. | `floodwall bench` with the loads listed there |
| When 20,000 floods begin within a second on one shard, other customers' floods [take up to 1.3 s](../performance-0.6.0.md#overload). If the machine is short of processors too, they take 4.5 s or more, and the victims up to 34 s. In [quick builds on one idle machine](../cost-of-the-fixes.md#the-whole-crowd), 7 to 27% of 20,000 victims took over 3 s, and other floods up to 1.4 s. | `known_issue_a_slow_replica_proves` |
| Replicas with half the processor time that they need refuse breakdowns and history, and may end rules and save minutes late. | `known_issue_a_rationed_replica_drafts` |
| Collectors with half the processor time that they need block a rare flood [after up to 3.9 s](../rations.md#collectors) (2 floods in 15 runs). On a crowded machine it was up to 7.4 s, with 25 of 612 floods late. In a surge, a collector with about half a core [took up to 8 s](../surges.md). | `known_issue_between_holes` |
| A few windows [stay partial after a surge](../dossiers.md#measurements), with "deltas are missing", even on an idle machine. On a busy one, [storms](../final-check-0.6.0.md#the-final-runs) have made collectors give up 25 windows' counts, delayed detection past a second, and caused 503s. | [the checker's](../../checker/README.md) `surges --seed 60101`, and `storm-v4`, `thousand-floods` and `chance` with `--seed 60602` |
| On a machine with several times as much work as cores, [blocks, listings and ends come late](../final-check-0.7.0.md), and windows are partial or refused. A storm there left 1,692 of 50,000 IPv4 victims unfiltered after 25 s, and odd routers delayed other floods past 3 s. | [the checker's](../../checker/README.md) scenarios with `--seed 60602`, and `stress/odd_routers_stall_a_shard`, on such a machine |
| When a cluster and its scripted routers are starved together, [innocent hosts or a subnet can be blocked](../final-check-0.8.0.md#scripts-and-upgrades) (10 of 560 runs), and complete windows can be wrong. The routers' own bursts are the likely cause, but that is unproved. 0.7.0 blocks the subnet too. | `detect/flow_cache_host_floods_block_subnet` and `exports/copies_that_lose_datagrams_block`, on such a machine |
| An upgrade on badly starved machines can [lose records](../upgrades-at-one-moment.md), in a partial minute, and take 5.2 s to block (9 to 30% of the records in 5 of 20 runs). None has been measured at a fifth of the carrier. | `regressions/soak/upgrades.py`, on such machines |

## Late or refused answers

| what goes wrong, and when | test |
| --- | --- |
| In about one disturbed mix in eleven, windows stay partial for longer than the disturbance, by up to 25 s where a clock step meets a delay. | `known_issue_windows_around_a_disturbance` |
| After a flood ends behind pmacct's sFlow, windows can stay partial for about two minutes, and its rule ends as much later (4 of 6 runs on an overloaded machine, and 2 of 3 with 0.7.0). It has not been traced. | [the tutorial](../../docs/tutorial.md), in some runs |
| A carpet behind a flow cache takes 3.0 to 3.9 s to block if its only collector stops for good in its first seconds. That is the price of [not judging a subnet on silence](host-floods-blocked-their-subnet.md). | none |
| A window can be partial for an sFlow agent's stall though the agent is undisturbed then. It is rare, and its cause has not been traced. | `known_issue_a_steady_agents_window` |
| In a new router's first seconds, a flood that needs both its share and an older router's is blocked up to 5.5 s after the new one began, if that one's clock is ahead by up to 5 s, unless both routers' `exports` are declared. That is 1.5 s after the two have stopped looking like copies, where the clock is 4 s ahead. | `detect/new_router_hides_floods`, `known_issue_a_shared_flood_is_blocked` |
| A lasting flood is blocked up to 8 s late in 8 of 2,000 disturbed sFlow and IPFIX mixes, after a router stalls or its clock steps. The longest delays are behind an sFlow agent that does both. | `known_issue_a_lasting_flood_is_blocked`, `known_issue_a_flood_is_detected_in_time` |
| A restarted controller can take [10 to 48 s to return](../final-check-0.8.0.md#long-runs) once there are thousands of attack records. | [the checker's](../../checker/README.md) `soak --seed 60601 --seconds 1800` |
| An election [takes 12 s or more](../vetoes.md#slow-elections) when disks take a second to sync, and up to 16 s among five controllers with round trips of 400 ms. Blocks do not wait for it. | `known_issue_an_election` |
| While one of three machines is drained and stopped, another that reboots [cannot prove that its disk is current](../changes-once.md#pledges-which-were-undone). Floods are still filtered, but changes and alerts wait for the drained machine. | `ops/rebooted_machine_never_rejoins` |
| Behind pmacct's steady IPFIX, a flood can be blocked up to 2.3 s after the records that prove it, when a few scans have [no flow that has only just ended](../unknown-queues.md#two-reports-about-pmacct) (2 of 41 floods took over a second). | `known_issue_a_flood_is_blocked_at_once` |
| At a worth of 20, a flood's first matches can leave its target at the limit for over 2 s, if its samples understate that ([1 of 240 floods](../matches-that-leak.md#the-rules-in-use)). | `a_leak_whose_samples_understate_it`, which holds it to 3 s |
| Just after all collectors restart, a randomly sampled flood of several protocols can take over 3 s to stop ([155 of 7,000 at a worth of 20, and 5 of 6,000 at 100](../choosing-a-rule.md#the-faults-that-remained)). | `known_issue_a_randomly_sampled_mixed` |
| With dual export, a subnet's rule can [start its hold again](../final-seeds-0.6.0.md#a-subnets-rule-outlasts-a-cut) at a handover, and so end late, while a blocked host inside it is still flooded. | `history/handover_restarts_subnets_count` |
| While one of five controllers is down, another that restarts on a copy of its disk from before a shard was added [refuses saved minutes for about 6 s](../final-seeds-0.6.0.md#a-controller-on-an-old-disk-refuses-a-saved-minute). | `known_issue_a_controller_on_an_old_disk` |
| After a shard's replicas all restart, the unsaved windows of a quiet router [can be refused](resent-copies-are-judged-anew.md#what-remains) if it has an undeclared, filtered copy from another address. | `known_issue_a_filtered_copys_windows` |
| With dual export, after an orderly restart of every node, [a complete window of the last minute can be refused](window-refused-after-an-orderly-restart.md) for a handover that never was (8 of 48 runs on an overloaded machine). | `exports/restart_doubles_complete_windows`, in some runs |
| A window can [stay open for over 4 s](../final-seeds-0.6.0.md#a-window-waits-for-a-collector-that-died-twice) (4.7 s was seen) when a collector restarts and dies again within seconds. | `known_issue_a_window_settles_in_time` |
| With dual export, undisturbed windows can be [partial for a handover](../final-check-0.8.0.md#long-runs) (one in this version's soak). It has not been traced. | [the checker's](../../checker/README.md) `soak --seed 60601 --seconds 1800` |
| After faults, a window can be refused as unknown, omit a silent router while it is open, or stay partial. These are [rare and untraced](../more-failures.md#the-simulator). | simulator seeds 890065, 1000520296, 2000520070 and 1000521055 |
| Behind a steady IPFIX cache that pauses for over 300 ms, a flood at 1.1 times its limit [can take 4.3 s](../../docs/internals/exporters.md#caution) to block, and one at 1.25 times 1.7 s. Such caution, against a step that no header has shown, falls on 20 of 150 seeded caches of all kinds. | `known_issue_a_steady_ipfix_caches` |
| After an sFlow agent's stop whose backlog is lost, [slack and caution](../../docs/flow-export.md#slack) can delay a weak flood by more than the stop's length. After 3 s, 1.1 times a limit was 8.3 s overdue, and twice a limit was on time. | `known_issue_a_lasting_flood_after_a_stop` |
| After a power cut everywhere, [commits wait](../../docs/failures.md#when-commits-wait) for a missing controller. After all of a shard's replicas restart, the windows of saved minutes are gone early. | none |
| With several edges, usual traffic of over half a limit can [hold a rate limit](../../docs/internals/accounts.md#what-counts) until it is withdrawn. | `known_issue_usual_traffic_under_a_rate_limit` |
| Under frequent faults, [few attack records have upper ends](few-records-had-upper-ends.md#what-remains) (28 of 3,068 in one soak). One restart of an nftables enforcer takes them from an open record, though the kernel kept its counters (3 of 3 runs). | `edges/enforcers_restart_takes_the_upper_ends` |
| A blocked flood that changes [passes for 100 to 350 ms longer](../../docs/performance.md#this-version-against-070) at the median than in 0.7.0. A part of that is the price of sparing a service that begins in an attack. | `floodwall bench --preset carrier` prints it |
| At a FlowSpec edge, a drop that leaves trusted sources out has all of its routes withdrawn at once when it ends or changes. In a router that installs 250 routes a second, a block that comes just afterwards [waits 130 ms for each such drop](../safe-routes.md#the-pace-of-cuts), or 10 s if 80 end together. | `known_issue_a_block_does_not_wait_for_the_withdrawals` |
| Under faults, a rule can [end late](late-ends-in-four-seeds.md) (4 of about 2,200 seeds, and seeds 920009 and 4010890009, which have not been traced). It may wait for a silent router whose traffic began just after the flood, be held by a wider rule's drops at a silent router, or start its hold again at a handover. Rules in a wide row ended late in one of two runs, for reasons that have not been traced. | `known_issue_a_besieged`, and [the checker's](../../checker/README.md) `wide-row --seed 60602` |
| An unrelated silent router [holds a total's rules](../../docs/more-limits.md#a-customers-total) for ten minutes. | `known_issue_a_silent_router_that_carried_none` |
| A flow cache that carries none of a flood [holds its rule for one more timeout](usual-long-flows-hold-a-rule.md) if it has the target's usual traffic of the flood's kind in long flows (12 of 12 rules). Any flow cache does so to a total's rules. Meanwhile the rule shows no quiet seconds, and names a healthy collector as the reason. | `rules/usual_udp_in_a_cache_holds_a_rule` |
| When a handover of the lead takes long, an order can be [listed for 11 s after its end](../final-check-0.8.0.md#long-runs) (two orders in one soak). | `regressions/soak/load.py --seed 70701 --seconds 1800 --faults rough` |
| While controllers and replicas crash, a real flood's filter can [stay unlisted for 29 s](../final-check-0.8.0.md#seeds-fuzzers-and-installs). | simulator seed 2000890055 |
| While the collectors are down, their partial windows are refused for good once two replicas have restarted (8 of 8 windows, in every run). | none |
