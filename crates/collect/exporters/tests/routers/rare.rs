//! Rare mixes that long runs have found. Those that still fail assert what is right, and are expected to panic.

use floodwall_flow::Format;

use crate::agents::check_flood_after_flood;
use crate::caches::{check_burst, check_cache_that_steps, check_steady_cache, check_steady_records};
use crate::cancels::{check_step_beside_a_fault, play_agent};
use crate::mix::Dice;
use crate::mixes::{
    check_disturbed_windows, check_lasting_when_disturbed, check_nine_tenths, check_one_second,
    check_prompt_detection, check_steady_windows, check_three_quarters, check_two_seconds,
};
use crate::worlds::check_in_any_trouble;

/// Each line is a test's name, its check and seed, the format that every mix is forced to, and how it still fails.
macro_rules! replay {
    ($($name:ident: $check:ident($seed:literal $(, $format:ident)?) $(=> $failure:literal)?;)*) => {$(
        #[test]
        $(#[should_panic(expected = $failure)])?
        fn $name() {
            let mut dice = Dice::new($seed);
            $(dice.format = Some(Format::$format);)?
            $check(&mut dice).unwrap();
        }
    )*};
}

replay! {
    three_quarters_is_not_blocked_9008685: check_three_quarters(9_008_685);
    three_quarters_is_not_blocked_11008075: check_three_quarters(11_008_075);
    three_quarters_is_not_blocked_12002328: check_three_quarters(12_002_328, Sflow);
    three_quarters_is_not_blocked_14002753: check_three_quarters(14_002_753, Sflow);
    two_seconds_are_blocked_12014036: check_two_seconds(12_014_036);
    two_seconds_are_blocked_12017083: check_two_seconds(12_017_083);
    two_seconds_are_blocked_12018296: check_two_seconds(12_018_296);
    two_seconds_are_blocked_10003776: check_two_seconds(10_003_776);
    two_seconds_are_blocked_9009857: check_two_seconds(9_009_857);
    two_seconds_are_blocked_16000666: check_two_seconds(16_000_666, Sflow);
    two_seconds_are_blocked_17005571: check_two_seconds(17_005_571, Sflow);
    two_seconds_are_blocked_2857: check_two_seconds(2_857);
    two_seconds_are_blocked_as_a_queue_reorders_820000731: check_two_seconds(820_000_731, Sflow);
    two_seconds_are_blocked_as_a_queue_reorders_870002154: check_two_seconds(870_002_154, Sflow);
    two_seconds_are_blocked_as_a_queue_reorders_870003234: check_two_seconds(870_003_234, Sflow);
    two_seconds_are_blocked_in_two_delays_880000004: check_two_seconds(880_000_004, Sflow);
    two_seconds_are_blocked_in_two_delays_880001527: check_two_seconds(880_001_527, Sflow);
    one_second_is_blocked_12008201: check_one_second(12_008_201);
    one_second_is_blocked_12019392: check_one_second(12_019_392);
    one_second_is_blocked_10007409: check_one_second(10_007_409);
    one_second_is_blocked_10005830: check_one_second(10_005_830);
    one_second_is_blocked_11010473: check_one_second(11_010_473);
    a_step_ahead_before_an_idle_routers_first_flow_hides_no_burst: check_one_second(4_017);
    a_steady_step_that_takes_back_a_tick_hides_no_burst: check_one_second(105_000_605, Ipfix);
    one_second_is_blocked_though_an_uneven_scan_looks_like_a_step: check_burst(106_004_587);
    a_small_step_ahead_is_no_late_turn: check_one_second(32_000_126, Sflow);
    a_burst_as_an_agent_begins_is_blocked: check_one_second(50_002_217);
    a_new_caches_first_round_hides_no_burst: check_one_second(50_001_759);
    a_lasting_flood_is_blocked_in_time_12019644: check_lasting_when_disturbed(12_019_644);
    a_lasting_flood_is_blocked_in_time_12016829: check_lasting_when_disturbed(12_016_829);
    known_issue_a_lasting_flood_is_blocked_in_time_10013992: check_lasting_when_disturbed(10_013_992) => "due at";
    a_lasting_flood_is_blocked_in_time_11004715: check_lasting_when_disturbed(11_004_715);
    known_issue_a_flood_is_detected_in_time_10002760: check_prompt_detection(10_002_760) => "due at";
    complete_windows_are_right_12016398: check_disturbed_windows(12_016_398);
    complete_windows_are_right_12003535: check_disturbed_windows(12_003_535);
    complete_windows_are_right_12015015: check_disturbed_windows(12_015_015);
    complete_windows_are_right_5017398: check_disturbed_windows(5_017_398);
    complete_windows_are_right_6009527: check_disturbed_windows(6_009_527);
    a_flow_across_two_steps_revises_no_window: check_disturbed_windows(60_011_053);
    three_steps_between_two_datagrams_leave_earlier_windows_right: check_in_any_trouble(60_002_833);
    a_fall_that_is_found_after_two_delays_spoils_their_windows: check_disturbed_windows(60_018_701);
    a_step_that_a_delay_keeps_from_being_measured_spoils_its_windows: check_disturbed_windows(100_003_519, Ipfix);
    a_delay_that_passes_for_a_step_spoils_five_seconds: check_disturbed_windows(100_006_602, Ipfix);
    a_coarse_clocks_lateness_is_doubted_while_it_is_proved: check_disturbed_windows(100_006_635, Ipfix);
    a_fall_spoils_the_windows_of_records_that_waited: check_in_any_trouble(101_002_397, Ipfix);
    a_move_that_no_header_shows_is_placed_as_its_twins_must_be: check_disturbed_windows(60_007_780);
    a_delay_that_is_taken_for_a_step_late_spoils_the_next_window: check_disturbed_windows(103_008_203, Ipfix);
    a_step_back_that_a_slow_timer_half_hides_revises_no_window: check_in_any_trouble(103_002_311, Ipfix);
    the_rest_of_a_step_that_a_stall_hid_is_taken_at_once: check_disturbed_windows(104_004_925, Ipfix);
    a_delay_that_a_step_takes_into_the_offset_keeps_its_doubt: check_disturbed_windows(104_007_579, Ipfix);
    a_step_that_passes_for_a_coarse_clocks_drift_spoils_windows: check_disturbed_windows(104_009_628, Ipfix);
    a_fall_in_a_doubt_spoils_windows_until_it_is_made_up: check_disturbed_windows(107_006_496, Ipfix);
    a_step_back_in_a_stall_leaves_earlier_windows_right: check_disturbed_windows(50_010_643);
    a_step_in_a_backlog_spoils_all_of_its_windows: check_disturbed_windows(51_005_397);
    a_rise_that_is_followed_in_parts_spoils_windows: check_disturbed_windows(51_008_717);
    a_delay_that_adds_to_a_step_spoils_windows: check_disturbed_windows(50_004_343);
    a_delayed_record_with_no_time_counts_when_it_was_sent: check_disturbed_windows(30_004_078, Ipfix);
    a_short_stalls_slow_drain_is_in_no_complete_window: check_disturbed_windows(50_008_144);
    a_drain_in_slow_turns_is_in_no_complete_window: check_disturbed_windows(51_020_232);
    steps_that_cancel_in_a_delay_spoil_its_windows: check_disturbed_windows(54_026_886);
    complete_windows_are_right_54018251: check_disturbed_windows(54_018_251);
    complete_windows_are_right_54023188: check_disturbed_windows(54_023_188);
    a_steady_agents_samples_count_at_their_datagrams: check_disturbed_windows(54_029_127);
    steady_windows_are_complete_12007787: check_steady_windows(12_007_787);
    steady_windows_are_complete_12011377: check_steady_windows(12_011_377);
    a_step_that_whole_seconds_hide_in_a_cache_blocks_nobody: check_cache_that_steps(20_172);
    a_step_that_whole_seconds_hide_in_a_cache_blocks_nobody_20825: check_cache_that_steps(20_825);
    a_step_that_whole_seconds_hide_in_a_cache_blocks_nobody_20156: check_cache_that_steps(20_156);
    three_quarters_is_not_blocked_24006092: check_three_quarters(24_006_092);
    a_step_back_inside_a_backlog_that_comes_in_no_order_blocks_nobody: check_three_quarters(25_013_312);
    the_end_of_a_slow_drain_is_in_no_complete_window_26003582: check_disturbed_windows(26_003_582);
    a_step_that_whole_seconds_hide_in_a_cache_blocks_nobody_27001295: check_cache_that_steps(27_001_295);
    a_step_that_whole_seconds_hide_in_a_cache_blocks_nobody_27000248: check_cache_that_steps(27_000_248);
    three_quarters_is_not_blocked_32001425: check_three_quarters(32_001_425, Sflow);
    three_quarters_is_not_blocked_35002701: check_three_quarters(35_002_701, Sflow);
    three_quarters_is_not_blocked_35003038: check_three_quarters(35_003_038, Sflow);
    three_quarters_is_not_blocked_35003340: check_three_quarters(35_003_340, Sflow);
    a_step_ahead_in_a_stall_does_not_prolong_it: check_lasting_when_disturbed(27_011_119);
    a_short_stall_does_not_prolong_a_step_ahead: check_lasting_when_disturbed(32_000_865, Sflow);
    a_fault_does_not_get_ordered_flows_taken_for_a_cache_23001466: check_three_quarters(23_001_466);
    a_fault_does_not_get_ordered_flows_taken_for_a_cache_23006001: check_three_quarters(23_006_001);
    a_fault_does_not_get_ordered_flows_taken_for_a_cache_23009829: check_three_quarters(23_009_829);
    a_fault_does_not_get_ordered_flows_taken_for_a_cache_23014835: check_three_quarters(23_014_835);
    a_header_from_before_a_step_ahead_hides_no_flood: check_lasting_when_disturbed(23_001_757);
    the_end_of_a_slow_drain_is_in_no_complete_window: check_disturbed_windows(23_000_582);
    a_flood_after_a_stream_thins_is_blocked: check_flood_after_flood(2_755);
    windows_after_a_stream_thins_are_complete: check_flood_after_flood(158);
    a_steady_caches_records_are_evidence: check_steady_records(20_303);
    a_steady_caches_records_are_evidence_when_they_are_few: check_steady_records(20_812);
    three_quarters_is_not_blocked_22000719: check_three_quarters(22_000_719);
    a_step_back_in_a_stall_blocks_nobody_though_a_queue_drains: check_three_quarters(22_019_602);
    a_step_back_after_a_delay_ends_blocks_nobody: check_three_quarters(30_001_191, Ipfix);
    a_step_back_in_a_drain_blocks_nobody: check_three_quarters(30_003_638, Ipfix);
    steps_soon_after_one_that_was_followed_are_no_caches_disorder: check_in_any_trouble(90_004_647);
    steps_that_a_slow_timer_hides_send_a_steady_caches_flood_90013516: check_in_any_trouble(90_013_516);
    steps_that_a_slow_timer_hides_send_a_steady_caches_flood_90017661: check_in_any_trouble(90_017_661);
    what_a_step_ahead_leaves_of_a_step_back_spoils_windows: check_disturbed_windows(90_017_062);
    a_steady_step_that_leaves_a_flow_after_its_header_hides_no_burst: check_one_second(90_017_782);
    two_short_steps_back_block_nobody: check_three_quarters(30_004_064, Ipfix);
    a_fine_clock_that_is_read_on_whole_seconds_shows_its_step: check_cache_that_steps(101_002_663);
    a_step_that_passes_for_drift_in_a_cache_blocks_nobody: check_cache_that_steps(30_002_378);
    an_overtaken_datagram_in_a_delay_is_no_step: check_two_seconds(30_000_277, Ipfix);
    a_thin_streams_flood_gets_no_slack_in_a_delay: check_two_seconds(41_000_557, Ipfix);
    a_front_that_is_early_by_luck_hides_no_burst: check_one_second(31_001_957, Ipfix);
    a_front_that_is_early_by_luck_on_a_slow_timer_hides_no_burst: check_one_second(42_003_303, Ipfix);
    a_new_streams_growing_disorder_hides_no_burst: check_one_second(42_002_026, Ipfix);
    two_seconds_are_blocked_42009006: check_two_seconds(42_009_006, Ipfix);
    a_steady_caches_windows_are_complete: check_steady_records(44_000_436);
    three_quarters_is_not_blocked_44002024: check_three_quarters(44_002_024, Ipfix);
    a_path_that_slows_in_an_agents_flood_does_not_hide_it: check_two_seconds(20_582, Sflow);
    a_slower_path_hides_no_thin_agents_flood_90003572: check_two_seconds(90_003_572);
    a_slower_path_hides_no_thin_agents_flood_90006318: check_two_seconds(90_006_318);
    a_queue_in_a_delay_hides_no_agents_flood: check_two_seconds(70_001_545);
    traffic_that_leaps_in_an_agents_drain_blocks_nobody: check_three_quarters(70_008_560);
    two_seconds_are_blocked_53000050: check_two_seconds(53_000_050, Ipfix);
    a_caches_first_seconds_block_nobody: check_steady_cache(21_578);
    a_caches_first_seconds_block_nobody_later: check_steady_cache(20_380);
    nine_tenths_is_not_blocked_after_an_agents_steady_step: check_nine_tenths(90_015_718);
    an_agents_burst_is_blocked_while_other_traffic_pulses: check_one_second(130_005_393);
    two_seconds_are_blocked_in_a_delay_after_a_stall: check_two_seconds(17_212);
    two_seconds_are_blocked_behind_a_starved_router: check_in_any_trouble(90_010_860);
    an_agents_burst_is_blocked_in_its_first_second: check_one_second(90_015_346);
    an_agents_first_samples_are_blocked_as_a_burst: check_one_second(771_000_570);
    a_thin_turn_between_two_stalls_is_no_trickle: check_three_quarters(600_000_812);
    small_turns_between_two_stalls_are_no_idle_time: play_agent(820_001_596);
    thin_turns_before_a_stall_are_no_trickle: check_disturbed_windows(600_001_056);
    a_lasting_flood_is_blocked_in_time_in_a_drain: check_lasting_when_disturbed(130_000_268, Sflow);
    a_lasting_flood_is_blocked_in_time_after_a_drain: check_lasting_when_disturbed(130_000_191, Sflow);
}

// Several faults at once, and short floods near one. `bounds.rs` plays the faults of these seeds singly.
replay! {
    known_issue_one_second_is_blocked_though_a_netflow_step_stretches_it: check_one_second(90_000_296) => "blocked at None";
    known_issue_one_second_is_blocked_though_a_step_stretches_it: check_one_second(44_002_920, Ipfix) => "blocked at None";
    known_issue_complete_windows_are_right_108001397: check_disturbed_windows(108_001_397, Ipfix) => "was placed at";
    known_issue_complete_windows_are_right_108002226: check_disturbed_windows(108_002_226, Ipfix) => "was placed at";
    known_issue_three_quarters_in_an_agents_stall_is_not_blocked: check_three_quarters(130_013_367) => "blocked at";
    known_issue_three_quarters_in_an_agents_starvation_is_not_blocked: check_in_any_trouble(130_005_629) => "RandomBlocked";
    three_quarters_in_an_agents_two_delays_is_not_blocked: check_in_any_trouble(130_013_425);
    known_issue_prompt_sflow_leaves_windows_right_when_starved: check_in_any_trouble(130_001_091) => "(Window,";
    known_issue_slow_turns_leave_windows_right_in_two_delays: check_in_any_trouble(130_011_290) => "(Window,";
    known_issue_slow_turns_leave_windows_right_in_three_drains: check_in_any_trouble(130_015_906) => "(Window,";
    three_quarters_in_an_agents_drain_is_not_blocked: check_in_any_trouble(130_017_492);
    known_issue_complete_windows_are_right_7469: check_disturbed_windows(7_469) => "was placed at";
    known_issue_complete_windows_are_right_6820: check_in_any_trouble(6_820) => "(Window,";
    known_issue_prompt_sflow_leaves_windows_right_after_two_stalls: check_disturbed_windows(90_019_620) => "was placed at";
    prompt_sflow_leaves_windows_right_in_a_thin_streams_delay: check_in_any_trouble(19_831);
    known_issue_an_agents_flood_is_blocked_in_no_order: check_two_seconds(90_007_317) => "blocked at None";
    an_agents_burst_is_blocked_in_a_slightly_slower_path: check_one_second(20_333, Sflow);
    an_agents_flood_is_blocked_just_after_a_queue: check_two_seconds(130_006_357);
    known_issue_an_agents_flood_is_blocked_in_delayed_turns: check_in_any_trouble(14_667) => "MissedAt20";
    known_issue_three_quarters_is_not_blocked_behind_a_slow_timer_60000243: check_step_beside_a_fault(60_000_243) => "blocked at";
    known_issue_three_quarters_is_not_blocked_behind_a_slow_timer_108002669: check_step_beside_a_fault(108_002_669) => "blocked at";
}
