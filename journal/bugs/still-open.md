# Bugs that are still open

This is the README's list, in full. A `known_issue_` name is the start of a Rust test's name, which `cargo nextest run --workspace NAME` runs. It asserts the right behaviour and is expected to fail. A path is a script in [regressions/](../../regressions/README.md), and `regressions/run PROGRAM --known` runs those that have no note beside them.

## Wrong answers and floods that pass

| what goes wrong, and when | test |
| --- | --- |
| While each of two collectors reaches a different replica, the minute is saved for good as partial, with 9,900 of 12,000 records. A replica waits for a silent collector only if a sibling says that it is owed deltas, and not if the sibling merely hears it. | `history/split_collectors_minute_is_saved_short` |
| An sFlow agent that pauses repeatedly within ten seconds of a lull may [pass for pulses](../pulses-and-steps.md), and get an innocent host blocked. This is new since 0.8.0, and known from reading the code. | none |
| A flood whose rest imitates the service, and leaves its target just over the limit, can [pass for 3 to 8 s](../the-rest-of-a-changed-flood.md). That was 2 of 280 floods of real packets, and [2 of 1,200 mixed floods](../mimics-and-first-filters.md#a-quiet-service-seems-spared-by-luck) in the simulator. | `matches/random_floods_are_stopped` with `IN_TIME=1 EXPORTER=nfprobe SEED=9103` |
| Beside a mimic that leaves its target under the limit, a service with five samples a second [loses over a twentieth of its packets](../mimics-and-first-filters.md#a-quiet-service-seems-spared-by-luck) in two runs of five. | the alarm crate's `bounds::table_of_quiet_services` prints it |
| A mixed flood with a mimic can [pass for 3 s](../final-check-0.8.0.md#seeds-fuzzers-and-installs). | seeds 5000890080 and 5000890130 |
| With dual export, a burst of one second can be [missed](../final-check-0.8.0.md#seeds-fuzzers-and-installs) 7 s after the routers have stalled (1 of 2,000 seeds). | `known_issue_a_burst_is_blocked_soon_after` |
| An attack's peak can [lie outside its bounds](../final-check-0.8.0.md#seeds-fuzzers-and-installs) as a row changes hands (1 of 2,000 seeds). | seed 4000890035 |
| Under rough faults, [a few attack records](../final-check-0.8.0.md#long-runs) have a lower end above the truth, a low point that is called complete, or no incident (12 breaches in two soaks). They have not been traced. | `regressions/soak/load.py --seconds 1800 --faults rough`, with `--seed 70701`, and with `--seed 80811 --bgp` |
| A rule may [drop up to 15% of a service](../mimics-and-first-filters.md) where sparing it would pass over 15% of the flood, though its target would stay under the limit. The goal that 85% of a flood is dropped asks for that, and the promise to spare a service forbids it. | none |
| If an sFlow agent's uptime stands still among other faults, [0.75 times a limit is blocked](../frozen-uptime.md#what-remains) in 6 of 16,000 runs. The guarantees allow under 1 in 1,000. | `known_issue_an_uptime_that_stands_still` |
| Behind an sFlow agent with two delays close together, [3 of 4,000 floods of two seconds](../frozen-uptime.md#what-remains) are missed. It has not been traced. | `known_issue_a_flood_of_two_seconds_is_blocked_in` |
| If undeclared copies become two routers with the same few senders, and one has a sixth of the records or loses a fifth of its datagrams, they [still count once](shared-scan-made-copies-add-up.md), in partial windows. With 3 and 10% loss, a flood that needs both is blocked after 7 and 14 s. | `known_issue_former_copies` |
| Restarting the replicas in turn, or adding a shard, forgets the half of a flood that a flow cache has already exported, so a short one is never blocked. [A fix](restarted-replicas-forgot-half-a-flood.md) has yet to meet the simulator. | `ops/restarted_replicas_forget_half_of_a_flood` |
| [Records that two exports share](../shared-records.md) count twice if they come from under ten senders, or are a small part of exports in two formats. Two real routers in two formats that meet the same senders count once. | none |
| [Several faults of an exporter at once](../pulses-and-steps.md) can block a host, hide a short flood or leave a complete window wrong. A flood of two seconds is missed in 31% of runs near clock steps, and quick pulses with no counters can hide one. | the exporters' `known_issue_` tests |
| UDP packets of 20 bytes are exported with both ports zero, and get matches that hit none of them. | `matches/headerless_udp_passes_its_filter` |
| A flood that is only partly in [merged TCP segments](../merged-segments.md), or begins to be merged later, passes a match on its length for about 7 s. This is known from reading the code. | none |
| IPv6 in an authentication header passes a filter, and a rate limit behind two bridges drops too much. Both are known from reading the code. | none |
| An end that commits late is bridged only for a plain automatic rule. A hidden flood under a cover or a total's rule has a new flood's deadlines. | none |
| Controllers that may not vote yet [block no flood](../four-rules-for-rows.md) on a row whose limit was raised in the second before their outage. | none |
| After a restore, a reused name admits its former sign-in group. Old copies of most controllers can revive revoked keys. Both are known from reading the code. | none |
| A collector that is killed with over 128 MiB of backlog can leave a minute a 404. With dual export, a replay once left a minute 0.4% short, as partial. | none |
| `describe` counts dual export's copies twice. A blocked flood can first get a false alert. `suggest` can list light traffic as floods. | none |
| `near_limit` counts trusted sources' traffic, and misses short bursts that only several rows together bring near a total. A link does not count frames that are not IP if they come as IPFIX or NetFlow. | `api/trusted_traffic_raises_near_limit` |
| A removal that got a 404 is made by its repeat under the same `Idempotency-Key`, if the row or drain has been added since. | `api/refused_change_is_made_by_its_repeat` |
| A token that makes over 2% of the audit log's entries has its own changes of single rows folded into counts before their 30 days. | `known_issue_a_token_can_fold` |
| A shard that is cut off from every controller saves a minute under the owners before a change that it missed, and then marks it superseded. A former owner's token does not show it. If only some collectors missed that change too, the minute is left out of the sum, as partial. | none |
| With dual export, an upgrade once lost 2 of 101,922 records. What only a stopped collector had heard of an unfinished window is lost when all replicas restart. | `upkeep/upgrade_loses_counts_of_dual_export`, in some runs |
| A syslog receiver that never closes after the end of its input [gets each batch again](../syslog-delivery.md), while `status` names the hook. | none |
| Two addresses whose datagrams are alike byte for byte, sequence numbers included, are [taken for a relay's copies](../shared-records.md). If they are real routers, a flood that needs both passes, though P1 owes it a block. 0.8.0 added them up. | none |

## Storms and overload

| what goes wrong, and when | test |
| --- | --- |
| At the whole tier-1, [a shard's replicas can fall over 10 s behind](../tier-1.md#the-fifth-run), and then detect nothing. One flood in eight got no rule, no window was complete, and changes were late. | `experiments/tier1_on_machines.py` |
| At a quarter of the tier-1, with 150 ms between sites, ten changes a second [take 16 s at the median](../tier-1.md#a-part-of-the-tier-1), and over 1% are not accepted in 30 s. Blocks take 1.5 s at p99, and a storm's victims up to 3.6 s. | the same with `SCALE=0.25` |
| In a storm on 50,000 victims, the benchmark twice [saw most rules at too few edges](first-filters-fitted-to-new-flows.md), and twice [some windows stayed incomplete](../overload-by-age.md#what-it-costs). Neither has been traced. | `floodwall bench --preset storm --seed 321` |
| Replicas with [four times the load that they sustain](../overload-by-age.md) block most floods late, and miss 4 of 42 that last 6 s. After twice the load, windows take up to 16 s to catch up. | `stress/overloaded_replicas_detect_nothing` with `TIMES=4` |
| Collectors with twice the load that they sustain block the first floods after up to 4.3 s, and their later windows stay partial. | `stress/overloaded_collectors_block_late` |
| A storm under 500 covers has delayed other customers' floods by up to 64 s on ten machines, since reading the covers occupies the thread that detects. A late replica now reads none, but that load has not been played again. | none |
| At a router that installs 250 routes a second, with 150 ms between sites, other customers' floods [take 1.0 s at p99](../covers-ahead-of-need.md#what-remains) during a storm on 10,000 victims. The goal is 900 ms. | none |
| At such a router, a storm that returns just as its covers end [loses some of them](../covers-ahead-of-need.md#what-remains) before its first proof (6,720 victims in one run). Covering them again takes up to 2.7 s. | none |
| While one of six sites is silent, mute, deaf or apart, time to block is [902 to 999 ms at p99](../wide-filters-at-a-distance.md#what-remains). The goal is 900 ms. | none |
| Replicas that are held to half of their processor time [block up to 14 s after a flood begins](../overload-by-age.md), once a carpet has begun. A short flood can then be missed, and a blocked one that changes can pass for over 3 s. | `known_issue_a_rationed_replica_judges` |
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
| A window can be partial for an sFlow agent's stall though the agent is undisturbed then. It is rare, and its cause has not been traced. The one seed that showed it now passes. | none |
| In a new router's first seconds, a flood that needs both its share and an older router's is blocked up to 5.5 s after the new one began, if that one's clock is ahead by up to 5 s, unless both routers' `exports` are declared. That is 1.5 s after the two have stopped looking like copies, where the clock is 4 s ahead. | `detect/new_router_hides_floods`, `known_issue_a_shared_flood_is_blocked` |
| A lasting flood is blocked up to 8 s late in 8 of 2,000 disturbed sFlow and IPFIX mixes, after a router stalls or its clock steps. The longest delays are behind an sFlow agent that does both. | `known_issue_a_lasting_flood_is_blocked`, `known_issue_a_flood_is_detected_in_time` |
| If all controllers restart together on slow disks under thousands of attacks, they take over 10 s to be ready. They block meanwhile. | `stress/controllers_return_slowly_under_many_attacks --all`, in some runs |
| An election [takes 12 s or more](../vetoes.md#slow-elections) when disks take a second to sync, and up to 16 s among five controllers with round trips of 400 ms. Blocks do not wait for it. | `known_issue_an_election` |
| While one of three machines is drained and stopped, another that reboots [cannot prove that its disk is current](../changes-once.md#pledges-which-were-undone). Floods are still filtered, but changes and alerts wait for the drained machine. | `ops/rebooted_machine_never_rejoins` |
| Behind pmacct's steady IPFIX, a flood can be blocked up to 2.3 s after the records that prove it, when a few scans have [no flow that has only just ended](../unknown-queues.md#two-reports-about-pmacct) (2 of 41 floods took over a second). | `known_issue_a_flood_is_blocked_at_once` |
| At a worth of 20, a flood's first matches can leave its target at the limit for over 2 s, if its samples understate that ([1 of 240 floods](../matches-that-leak.md#the-rules-in-use)). | `a_leak_whose_samples_understate_it`, which holds it to 3 s |
| Just after all collectors restart, a randomly sampled flood of several protocols can take over 3 s to stop ([155 of 7,000 at a worth of 20, and 5 of 6,000 at 100](../choosing-a-rule.md#the-faults-that-remained)). | `known_issue_a_randomly_sampled_mixed` |
| With dual export, a subnet's rule can [start its hold again](../final-seeds-0.6.0.md#a-subnets-rule-outlasts-a-cut) at a handover, and so end late, while a blocked host inside it is still flooded. | `history/handover_restarts_subnets_count` |
| While one of five controllers is down, another that restarts on a copy of its disk from before a shard was added [refuses saved minutes for about 6 s](../final-seeds-0.6.0.md#a-controller-on-an-old-disk-refuses-a-saved-minute). | `known_issue_a_controller_on_an_old_disk` |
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
| At a FlowSpec edge with no `routes_per_second`, a drop that leaves trusted sources out has all of its routes withdrawn at once when it ends or changes. In a router that installs 250 routes a second, a block that comes just afterwards [waits 130 ms for each such drop](../safe-routes.md#the-pace-of-cuts), or 10 s if 80 end together. | `known_issue_a_block_does_not_wait_for_the_withdrawals` |
| Under faults, a rule can [end late](late-ends-in-four-seeds.md) (4 of about 2,200 seeds, and seeds 920009 and 4010890009, which have not been traced). It may wait for a silent router whose traffic began just after the flood, be held by a wider rule's drops at a silent router, or start its hold again at a handover. Rules in a wide row ended late in one of two runs, for reasons that have not been traced. | `known_issue_a_besieged`, and [the checker's](../../checker/README.md) `wide-row --seed 60602` |
| An unrelated silent router [holds a total's rules](../../docs/more-limits.md#a-customers-total) for ten minutes. | `known_issue_a_silent_router_that_carried_none` |
| A flow cache that carries none of a flood [holds its rule for one more timeout](usual-long-flows-hold-a-rule.md) if it has the target's usual traffic of the flood's kind in long flows (12 of 12 rules). Any flow cache does so to a total's rules. Meanwhile the rule shows no quiet seconds, and names a healthy collector as the reason. | `rules/usual_udp_in_a_cache_holds_a_rule` |
| When a handover of the lead takes long, an order can be [listed for 11 s after its end](../final-check-0.8.0.md#long-runs) (two orders in one soak). | `regressions/soak/load.py --seed 70701 --seconds 1800 --faults rough` |
| While the collectors are down, their partial windows are refused for good once two replicas have restarted (8 of 8 windows, in every run). | none |
| With a million rows, an upgrade leaves floods unblocked for over 5 s. | `upkeep/upgrade_with_a_large_plan_blocks_late` |
| No window completes behind softflowd's load balancing in NetFlow v9. An IPFIX router that restarts on the same port can be called silent. One dead collector of two leaves every second partial. | `routers/balanced_softflowd_is_never_complete`, and `routers/restarted_ipfix_router_is_called_silent` in some runs |
| A total's rules start their quiet count again at every short gap of a router or collector. | none |
| At a paced edge, one order of hundreds of routes, or a change of the edge's own settings, is sent at once and can delay a flood. This is known from reading the code. | none |
| While a collector has missed a plan that adds or moves a row, its windows are partial for every customer, though the other rows' counts are whole. | none |
| Real IPFIX routers with whole-second stamps and many common senders get 3 to 5 of 28 windows partial for a handover. Their floods are blocked in time. This is new since 0.8.0, and has not been traced. | none |
