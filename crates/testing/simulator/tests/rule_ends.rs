//! Seeds in which a rule or a filter once went too early, or too late.

use floodwall_simulator::run;

#[track_caller]
fn assert_holds(seed: u64) {
    assert_eq!(run(seed).violations, [], "seed {seed}");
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
