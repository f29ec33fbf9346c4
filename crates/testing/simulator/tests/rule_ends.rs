//! The first sieges, and seeds in which a rule or a filter once went too early, or too late.

use floodwall_simulator::{FIRST_MIXED_SIEGE, FIRST_RAID, FIRST_SIEGE, PULSED_SIEGES, run, run_many};

#[track_caller]
fn assert_holds(seed: u64) {
    assert_eq!(run(seed).violations, [], "seed {seed}");
}

#[test]
fn every_end_and_every_record_of_the_first_sieges_agrees_with_the_true_traffic() {
    let batch =
        run_many(FIRST_SIEGE..FIRST_SIEGE + 48, std::thread::available_parallelism().map_or(1, usize::from));
    assert!(batch.failures.is_empty() && batch.counters["ends under faults"] > 100, "{batch}");
    assert!(batch.counters["records: changes of hands"] > 10, "{batch}");
}

#[test]
fn so_do_those_behind_counters_that_are_posted_once_a_second_and_edges_that_only_export() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let batch = run_many(FIRST_MIXED_SIEGE..FIRST_MIXED_SIEGE + 16, threads);
    assert!(batch.failures.is_empty() && batch.counters["records: figures judged"] > 5, "{batch}");
    assert!(batch.counters.contains_key("sifted rules"), "{batch}");
}

#[test]
fn totals_are_blocked_and_outbound_and_unlisted_floods_are_reported_in_the_first_raids() {
    let batch =
        run_many(FIRST_RAID..FIRST_RAID + 16, std::thread::available_parallelism().map_or(1, usize::from));
    assert!(batch.failures.is_empty() && batch.counters["raids under faults"] > 10, "{batch}");
}

#[test]
fn a_rule_that_is_added_late_to_a_total_has_the_rest_of_its_flood_in_its_record() {
    assert_holds(4_944_000_071);
}

#[test]
fn a_rows_hold_keeps_its_rules_through_pulses_and_faults_and_no_longer() {
    let batch = run_many(PULSED_SIEGES.start..PULSED_SIEGES.start + 6, 6);
    assert!(batch.failures.is_empty() && batch.counters["ends under faults"] >= 24, "{batch}");
}

/// One replica gets the subnet's rule before it has proved that flood itself.
#[test]
fn a_subnets_rule_does_not_wait_for_the_carriers_of_a_host_that_keeps_its_own() {
    [111, 122, 185].into_iter().for_each(|siege| assert_holds(FIRST_SIEGE + siege));
}

#[test]
fn a_router_whose_traffic_begins_just_after_a_flood_is_no_carrier() {
    assert_holds(FIRST_SIEGE + 491);
}

#[test]
fn nor_does_it_become_one_when_its_collector_returns_from_a_cut() {
    assert_holds(4_010_102_055);
}

#[test]
fn a_controller_that_has_just_started_takes_no_inner_rows_drops_for_a_flood() {
    assert_holds(FIRST_SIEGE + 172);
}

#[test]
fn the_exported_traffic_of_an_inner_row_on_another_shard_holds_no_rule() {
    assert_holds(FIRST_SIEGE + 242);
}

#[test]
fn an_uncommitted_filter_stays_while_the_edge_that_drops_its_flood_is_cut_off() {
    assert_holds(12_000_822);
}

/// The filter reached only an edge that its flood does not cross, and every collector is dead when a leader judges it.
#[test]
fn an_uncommitted_filter_that_has_dropped_nothing_stays_while_its_flood_goes_on_unseen() {
    assert_holds(2_007_001_379);
}

#[test]
fn a_stall_in_an_edges_first_report_holds_no_rule() {
    assert_holds(12_006_726);
}

#[test]
fn an_edge_that_only_another_controller_has_met_holds_a_rule() {
    assert_holds(12_003_553);
}

/// Its drops are counted only in the next second, and one edge exports its share without counting it.
#[test]
fn the_upper_end_of_a_volume_holds_what_was_exported_in_a_pulses_first_second() {
    assert_holds(4_144_000_020);
}
