# How each known issue of 0.5.0 ended

An independent, model-run reading checked every row against the code, the tests and the manual at 8dfbf2f1. It ran nothing.
[Three later readings](known-issues-since-0.5.0.md) brought the open rows and the counts up to 0.6.0, and did not check the others again.
The parts are stored state and edges (1), routers and detection (2), attacks and screens (3), and overload (4).

A row may end in five ways. It is fixed (1), or two situations that need different answers cannot be told apart (2), or it is
within a promised bound (3), or past a stated limit with an alert (4), or it could not be reproduced (5). A row that ended in
several ways is counted under its weakest. The reading put eight rows back in the README, which had ended by a caveat or had vanished.

| | way 1 | 2 | 3 | 4 | 5 | open |
| --- | --- | --- | --- | --- | --- | --- |
| README rows (105) | 64 | 20 | 8 | 3 | 0 | 10 |
| not shown by a test (15) | 7 | 0 | 0 | 0 | 8 | 0 |
| later finds (30) | 24 | 2 | 2 | 0 | 0 | 2 |

## The README's rows

| row | part | way | verdict |
| --- | --- | --- | --- |
| clocks_that_run_ahead | 1 | 2 | Agree. Every clock reads the same until the second step. The minute is marked superseded, as INTERFACE.md asks. |
| the_minute_in_progress | 1 | 1 | Agree. Past an hour or 8 GiB it is way 4, with an alert. |
| a_record_that_an_earlier_release | 1 | 1 | Agree, now that one test has both halves. That test came from this reading. |
| ops/restore_reuses_numbers_of_notes | 1 | 1 | Agree. |
| a_hook_that_is_far_behind | 1 | 1 | Agree. Past a million events it is way 4. |
| a_denser_rate | 2 | 2 | Agree. Both sides are built, announced rates are believed, and the manual lists the pair. |
| a_turn_that_is_held_over | 2 | 2 | Agree. One turn is fixed. Two turns equal a flood that is owed a block, and slack.rs builds both. |
| a_steady_timer | 2 | 1 | Agree. |
| a_stall_between_turns | 2 | 1 | Agree. |
| swings_block_nobody | 2 | 1 | Agree. A starved agent has a row of its own. |
| repeated_stalls, routers/repeated_stalls_block_a_steady_host | 2 | 1 | Agree. |
| counters_just_before | 2 | 1 | Agree. |
| routers/move_off_a_slow_path_blocks | 2 | 2 | Agree. It is fixed if the numbers carry on, and pairs.rs builds the rest. |
| a_long_flow_with_no_times, flows_that_are_all | 2 | 2 | Agree. Both tests pass. Many long flows that expire in turn can still be blocked, as the manual says. |
| a_copy_ | 2 | 4 | Agree, at the third reading. Random orders and copies up to five minutes late are fixed, and later ones raise an alert. The quicker copy, few senders and a fixed order end by way 2. |
| three_quarters | 2 | open | Listed. |
| a_step_that_whole_seconds | 2 | open | It is fixed, but for a step that no header shows, whose twin is built. Behind uneven scans, [some blocks have no twin](last-survey.md#pairs-that-lacked-a-twin), and those were put back. |
| fifty_randomly_sampled, eight_randomly_sampled | 2 | 3 | Agree. At a worth of 20 the manual gives the rate, and rates.rs asserts it. |
| floods_on_single_addresses | 2 | 2 | Agree. INTERFACE.md forbids a wait for an exporter that carried none of the target. |
| a_site_that_is_cut_off | 1 | 1 | Agree. |
| a_weak_flood_takes | 2 | 2 | Agree, at the second reading. A window now tells the classes apart. With none, the two floods have the same samples. |
| detect/pulsing_tcp_is_taken | 2 | 2 | Agree, at the fourth reading. Pulses under 200 ms are fixed. A longer one equals a vector, and is given back where the export shows its end. |
| a_busy_collector_tells | 2 | 1 | Agree. |
| ordinary_tcp | 3 | 2 | Agree. It is fixed where classes are counted. One posted counter cannot tell, and the rule is held. |
| a_filter_that_the_leader_dismisses | 1 | 1 | Agree. |
| rules/own_inner_row_holds_rule_for_ever | 3 | 2 | Agree. It is fixed where cells are counted or exported. One posted counter cannot tell, and the rule is held. |
| rules/neighbours_hold_idle_hosts_rule | 3 | 2 | Agree. The idle host is fixed. One with traffic behind one posted counter is held. |
| edges/returning_session_gets_blocks_first, edges/second_router_gets_blocks_first | 1 | 1 | Agree, and the script is stricter. Trusted sources are a separate row, below. |
| edges/never_block_dropped_while_its_route_is_exchanged | 1 | 1 | Agree. |
| edges/gobgp4_sends_the_block_before_what_it_spares | 1 | 1 | Agree, by construction. No GoBGP 4 was run. |
| a_controller_that_was_just_cut_off | 1 | 1 | Agree. |
| an_edge_that_has_restarted | 1 | 1 | Agree. |
| an_edge_with_an_empty_disk | 1 | 1 | Agree. |
| a_collector_that_reaches_one_replica | 1 | 1 | Agree. |
| a_reboot_with_a_lost_disk | 1 | 1 | Agree. |
| edges/restart_counts_on_a_hung_former_gobgp | 1 | 1 | Agree. The feature was removed, with an upgrade step and a script for its replacement. |
| rules/operators_wide_rule_splits_a_flood | 3 | 1 | Agree. Sieges replace the script. |
| rules/dissolved_rows_rule_ends_though_flood_is_back | 3 | 1 | Agree. Sieges replace the script. |
| history/spread_pulse_in_a_cut | 3 | 1 | Agree. |
| a_flood_that_only_a_subnets_rule | 1 | 2 | Put back in part, and since fixed for a host inside a cover. Way 2 holds for a subnet. |
| upkeep/restore_leaves_a_script_out_of_step | 1 | 2 | Agree for bans that nobody remembers. |
| upkeep/restore_leaves_a_json_hook_without_an_end | 1 | 1 | Agree. A `sync` event replaces the end, with an upgrade step. |
| a_storm_that_a_replica | 4 | open | Its test passes. With [excerpts](excerpts.md) no victim is missed up to the stated limit, and a row lists the late blocks. |
| a_flood_that_is_exported | 4 | 4 | Agree. The limit is 160 s, against 60 s in BRIEF.md, with FloodwallRecordsTooLate and a test. |
| a_busy_collector | 4 | 4 | Agree. The test gained an always-late router, for which it is fixed. The first input is still missed, but is a disturbance, and raises the alert. |
| routers/whole_second_flood_after_a_slipped_scan | 2 | 1 | Agree. |
| two_seconds_are_blocked | 2 | open | Its seeds are [fixed](crowded-stamps.md), but [others fail](last-survey.md), so it was put back. |
| one_second_is_blocked | 2 | open | [Four causes are fixed](proved-moves.md#bursts). A small step ahead that whole seconds hide was [put back](known-issues-since-0.5.0.md#the-stretched-burst). |
| a_burst_of_one_second | 2 | 2 | Put back, since it had vanished while its test failed. The second reading accepts the safe side. |
| routers/restart_between_turns_hides_a_flood | 2 | 1 | Agree. |
| a_small_flood_is_evidence | 2 | 3 | Agree. Its test passes. A worth of 20 is owed only up to 300 ms of slack. |
| swings_hide_no_flood | 2 | 3 | Agree. It is fixed from a worth of 100, and 20 is beyond the slack. |
| routers/sfprobe_short_stall_hides_floods | 2 | 3 | Agree. It is fixed, on a replayed recording, but for [floods that a starved pmacct stretches](unknown-queues.md#two-reports-about-pmacct). CI leaves the script out. |
| routers/idle_agent_hides_short_floods | 2 | 3 | Agree. The bursts and the worth of 20 are beyond the slack, and a silent agent is not steady. |
| detect/missed_turn_leaves_a_vector | 2 | 1 | Provisional. Its restored script showed no miss, but was unjudged twice. |
| a_protocol_whose_rise | 2 | 1 | Agree. |
| a_flood_after_a_stream_thins | 2 | 1 | Agree. |
| history/hidden_pulse_in_a_cut | 3 | 1 | Agree. Sieges replace the script. |
| a_lasting_flood_behind | 3 | 2 | Agree. Nothing shows the flood, and 30 minutes is longer than INTERFACE.md asks. |
| a_hidden_syn_flood | 3 | 2 | Put back, and since fixed for filters. A blackhole's one counter cannot tell, and it is lifted after 30 minutes. |
| icmp_routes | 1 | 1 | Agree. The other family's number now counts as `other`, which the changelog says. |
| tokens_made_since_the_backup | 1 | 1 | Agree. |
| a_retired_key | 1 | 1 | Agree. |
| api/flood_under_a_wider_rule_counts_twice | 3 | 1 | Agree. |
| api/escalation_hides_an_earlier_rate_limit | 3 | 1 | Agree. |
| the_live_load | 3 | 1 | Agree. |
| an_alerts_record | 3 | 1 | Agree. |
| complete_windows_are_right | 2 | open | Listed. |
| routers/sfprobe_blocks_a_floods_neighbour | 2 | 3 | Agree. The script was eased to `precision_ms`, which INTERFACE.md allows. |
| swings_leave_no_backlog | 2 | 1 | Agree now. Its bound had been eased by 250 ms, and was restored after this reading. |
| edges/explain_denies_a_working_filter | 1 | 1 | Agree. |
| api/exact_records_become_lower_bounds | 3 | 1 | Agree. |
| history/withdrawal_loses_last_drops | 3 | 1 | Agree. |
| history/new_owners_record_has_earlier_owners_seconds | 3 | 1 | Agree. |
| history/old_disk_invents_a_change_of_hands | 3 | 1 | Agree. |
| history/refill_takes_superseded_back | 1 | 1 | Agree. A Rust test replaces the script. |
| a_plain_udp_flood | 3 | 2 | Agree. The same packets can be a game's players. Nothing is learned unasked, unless it fills the whole period. |
| saved_udp_traffic | 3 | 1 | Agree. |
| api/preview_differs_from_detection | 3 | 1 | Agree. |
| crates/dashboard/tests/reports.test.js | 3 | 1 | Ended, but not by the way 2 that is claimed, since the journal says that each router's seconds could tell. Both ends are shown and tested, so no figure is wrong. |
| drops_are_whole_or_marked | 3 | 1 | Agree. |
| pieces_that_an_earlier_release | 1 | 2 | Agree. The old bytes are the same, and the higher peak is the safe one. |
| minutes_under_a_missed_plan | 1 | 1 | Agree. |
| a_newer_backups_plan | 1 | 1 | Agree. |
| an_incident | 1 | 1 | Agree. |
| a_route_that_an_export_policy | 1 | 1 | Agree. |
| an_alert_waits, an_alert_whose | 3 | 1 | Agree. |
| a_killed_leader | 1 | 1 | Agree. |
| history/inner_traffic_restarts_subnets_count | 3 | 1 | Agree. |
| counts/history_refused_after_outage_with_one_replica_away | 1 | 2 | Agree. The disks are the same, and INTERFACE.md asks for a 503. |
| a_starved_replica | 4 | open | Put back, since its test and row had been deleted while the behaviour stayed. Listed, with a test of its late minutes. |
| windows_around_a_disturbance | 2 | open | Listed. |
| a_steady_caches_records, windows_after_a_stream_thins | 2 | 1 | Agree, at the fourth reading. Its tests [pass](crowded-stamps.md), and are stricter. Slack from an uneven scan is listed with the missed bursts. |
| detect/new_router_hides_floods | 2 | open | Listed. |
| a_minute_is_saved_in_time | 1 | 1 | Put back, and since fixed. That widens the loss under clocks_that_run_ahead to steps of a few seconds. |
| a_replica_that_was_down | 1 | 2 | Agree. The two histories are equal, and a saved minute may never change. |
| windows_are_complete_behind_three | 2 | 1 | Agree. |
| a_moments_doubt | 2 | 1 | Agree. Its four excused seeds moved to failed-seeds.txt after this reading. |
| a_window_that_has_settled | 1 | 1 | Agree. |
| a_stall_before_a_collectors_restart | 2 | 1 | Agree. |
| rules/moved_rule_held_by_unrelated_router, a_router_that_brought_only_usual | 3 | 1 | Agree. |
| a_lasting_flood_is_blocked, a_flood_is_detected_in_time | 2 | open | Listed. Its worst case rose from 7 to 14 s, and is now 8 s. |
| any_mixed_flood | 2 | 3 | Agree. The restart is fixed. Under random sampling a test holds a second after the proof. |
| detect/innocent_cache_delays_prompt_carpet, a_prompt_carpet | 2 | 3 | Agree. Detection is under 1 s by INTERFACE.md's `detected_at`. The block is no sooner, but that wait is allowed, and its twin is tested. |
| a_carpet_that_sweeps, a_carpet_whose_hosts | 2 | 1 | Agree, for detection as INTERFACE.md defines it. The block takes as long as before. |

## Not yet shown by a test

| row | part | way | verdict |
| --- | --- | --- | --- |
| read: a cache's scan of over 200 ms | 2 | 1 | Agree, at the second reading. A scan of two seconds passes. |
| read: a shrinking reload takes a large rule off | 1 | 1 | Agree. |
| read: a wide rule makes rate limits wait | 1 | 1 | Agree. |
| read: a withdrawn rule's record with trusted sources | 3 | 5 | Agree. A script has that input. |
| read: a flood split with a former edge | 1 | 1 | Agree. The feature is gone. |
| soak: a rule ended 3 s late | 3 | 5 | Agree, on the sieges. The 143 floods of the soaks say little about one in 8,006. |
| soak: alerts' records short after a cut | 3 | 1 | Agree. |
| seed 45003801 | 1 | 1 | Agree. |
| seed 45003937 | 1 | 5 | Agree. Its faults are staged with three kinds of disk. |
| seed 45001879 | 1 | 1 | Agree. |
| seeds 45002171 and 45004172 | 2 | 5 | Agree, weakly. They were only rerun, and the like seed 33000603 is listed. |
| a saturated shard restarted | 4 | 5 | [Not reproduced](rations.md#three-reports-that-were-not-confirmed), after this reading. Its refused requests are listed. |
| an aggregator died around a pause | 4 | 5 | [Not reproduced](rations.md#three-reports-that-were-not-confirmed), after this reading. |
| a controller reached neither replica | 4 | 5 | Put back at the second reading, and [not reproduced](rations.md#three-reports-that-were-not-confirmed) since. |
| a minute 251 records short | 1 | 5 | Agree: 160 seeds. |

## The finds

| row | part | way | verdict |
| --- | --- | --- | --- |
| reports 1: a kept start | 2 | 1 | Agree. |
| reports 2: times with no length | 2 | 1 | Agree. |
| reports 3: packets that are not samples | 2 | 3 | Both false blocks are fixed, and v9 is way 2. Floods of whole flows are now blocked from about 160 flows, which a test asserts. |
| reports 4: `installed` with nothing sent | 1 | 1 | Agree. |
| reports 5: a sample leaving the device | 2 | 1 | Agree. |
| reports 6: four smaller ones | 1 | 1 | Agree. |
| faults 1: a delayed report | 3 | 1 | Agree. |
| faults 2: partial windows refused | 1 | 1 | Agree. |
| faults 3: slow turns | 2 | 1 | Agree. |
| screens 1 | 3 | 2 | Agree. It is fixed where classes are counted. One posted counter cannot tell, and both ends are shown. |
| screens 2 | 3 | 2 | As screens 1. |
| screens 3 | 3 | 1 | Agree. |
| screens 4 | 3 | 1 | Agree. The CLI's `withdraw` sends no revision. |
| screens 5 | 3 | 1 | Agree. |
| screens 6 | 1 | 1 | Agree. |
| screens 7 | 3 | 1 | Agree. |
| screens 8 | 1 | 1 | The reading found no test. `a_stopped_collector_leaves_unprotected` is one, and a browser test was added after it. |
| screens 9 | 1 | 1 | Agree. |
| screens 10 | 3 | 1 | Agree. |
| screens 11 | 3 | 1 | Agree. |
| screens 12 | 3 | 1 | Agree. |
| screens 13 | 3 | 1 | Agree. |
| screens 14 | 3 | 1 | Agree. |
| screens 15 | 3 | 1 | Agree. |
| screens: smaller things | 3 | 1 | Agree. Some were only read. |
| SCALE fault 1: dual export | 4 | 1 | Agree. [Nine runs](performance-0.6.0.md#overload) have no late or missed flood. The goal of 50 ms over single export is met at the median. At the 99th percentile it is met with no fault at a fifth of the carrier, and missed when a collector dies. |
| SCALE fault 2: 50,000 rules | 4 | 1 | Agree, on [one run](performance-0.6.0.md#overload). The controllers stay up, and other floods are blocked within a second. |
| SCALE fault 4: a count too high | 4 | 3 | Agree. INTERFACE.md judges a disturbed stretch as a whole. It did not recur. |
| SCALE section 3: floods at once | 4 | open | Listed. |
| SCALE section 4: overload | 4 | open | Listed. |

## Rows that came and went after 0.5.0

| row | part | way | verdict |
| --- | --- | --- | --- |
| no_route_by_itself | 1 | 2 | Agree, weakly, by [the third reading](known-issues-since-0.5.0.md#a-third-reading). |
| a_rule_with_a_hole | 1 | 2 | Agree. At a full edge the budget and the never-block list do conflict. |
| a_rate_limit_that_widens | 1 | 1 | Agree. |
| a_delta_is_kept | 1 | 1 | Agree. |
| slow_host_floods | 2 | 2 | Agree. The records equal a carpet's, and no wait may break P1. |
| what_host_rules_leave, what_a_first_rule_leaves | 2 | 3 | Agree. A test asserts a second after the test of chance. |
| new matches let a hidden flood through | - | 1 | It was removed in bfe315b8. It was not checked. |

## What would settle the rows that were put back

Seven of the eight have ended since. This is left:

| row | what it needs |
| --- | --- |
| a starved replica | Show a run that is normal 10 s later. |

## Tests that are less strict than before

Later changes are in [the second reading](known-issues-since-0.5.0.md#changed-tests).

- CI skips `protocols::table` and `rates::table_of_*`, which take minutes. They are the only large checks of "under one flood in 1,000".
- `edges/no_cover_over_a_spared_range_at_a_full_edge` has a larger budget and another flood. Its first input now leaves one protocol passing, for want of routes.
- 29 tests of late export in `attacks` went with the old recorder. Sieges and about 15 new tests cover their themes, but not one by one.
- `two_bad_pages_lose_the_archive` is among the timed scripts, which CI leaves out, since it races a replica's own check.
- `regressions/run` plays an unjudged script up to twice more, also after a hang or a crash.
- No test builds the innocent side of long flows with no times that expire in turn.

Two easings have been undone. `spares::a_blocked_flood_goes_as_totals` is [back at one second](admission.md#a-new-vector-under-a-blocked-subnet), from two. `healthy_without_its_minutes` had left CI in the wrong belief
that only a busy machine fails it. Its [cause is mended](admission.md#a-lasting-spray), and it is in CI again.

These were eased too, and the promises justify them:

| change | why it stands |
| --- | --- |
| piles.rs dropped the case of two thin turns | Its twin is built, and is owed a block. |
| piles.rs and sfprobe_blocks_a_floods_neighbour went from a third to `precision_ms` | Windows state their precision. At a slack of a second, a count of zero now passes. |
| polls.rs raises a worth of 20 to 100, and the simulator owes blocks only within the slack | The limits are INTERFACE.md's own. |
| idle_agent_hides_short_floods was deleted | Its owed floods are tested. The burst's twin is built, but that at a worth of 20 is only calculated. |
| innocent_cache_delays_prompt_carpet was deleted, and blocks may take 1.5 s | The wait is allowed, and its twin is tested. |
| usual_tcp_holds_rule_with_syn_limit went from 60 to 120 s | The counter equals a hidden flood's. |
| A dead edge holds a rule for ten minutes, for its whole flood | INTERFACE.md says both. |
| The benchmark judges stalled windows by stretches | INTERFACE.md says so. |
| A filter's matches may narrow | Two new checks replace the old one. |
| The restore scripts call `floodwall restore`, and old tokens get 401 | A restore is a command. |
| Ten scripts on former edges were deleted | The feature is gone. |
| Alerts end by 64 s, where it was 61 | No promise covers that, and the changelog says it. |
| alerts_that_end_together_have_no_record's records gained a start | One record with only an end can be a long flow. |
