//! One seed for each of the README's known issues that the simulator shows. `journal/final-seeds-0.6.0.md` has their causes.

use floodwall_simulator::run;

#[test]
#[should_panic(expected = "P1: a lasting flood is blocked within 1 s of its proof")]
fn known_issue_a_mimic_is_stopped_within_a_second_of_its_proof() {
    assert_eq!(run(5_000_500_029).violations, []);
}

/// The issue is open, but this seed has shifted and no longer shows it.
#[test]
fn a_window_settles_in_time_though_a_collector_dies_twice() {
    assert_eq!(run(2_000_500_128).violations, []);
}

#[test]
#[should_panic(expected = "P2: an undisturbed window is complete within 4 s")]
fn known_issue_a_steady_agents_window_is_complete() {
    assert_eq!(run(1_000_001_132).violations, []);
}

#[test]
#[should_panic(expected = "P1: a flood of five protocols is stopped within 3 s")]
fn known_issue_a_flood_of_five_protocols_is_stopped() {
    assert_eq!(run(5_000_500_740).violations, []);
}

#[test]
#[should_panic(expected = "P1: new matches never let a stopped flood through")]
fn known_issue_narrower_matches_release_no_flood() {
    assert_eq!(run(5_000_500_904).violations, []);
}

#[test]
#[should_panic(expected = "P1: a rule widens within 1 s")]
fn known_issue_a_second_vector_is_blocked_in_time() {
    assert_eq!(run(5_000_500_487).violations, []);
}
