//! One seed for each of the README's known issues that the simulator shows. `journal/final-seeds-0.6.0.md` has their causes.

use floodwall_simulator::run;

#[test]
#[should_panic(expected = "P1: a lasting flood is blocked within 1 s of its proof")]
fn known_issue_a_mimic_is_stopped_within_a_second_of_its_proof() {
    assert_eq!(run(5_000_500_029).violations, []);
}

#[test]
#[should_panic(expected = "P3: a rule ends within five seconds of a hold that can be shown to be quiet")]
fn known_issue_a_subnets_rule_ends_in_time_after_a_collector_was_cut_off() {
    assert_eq!(run(4_010_500_081).violations, []);
}

#[test]
#[should_panic(expected = "has yet to learn of shard")]
fn known_issue_a_controller_on_an_old_disk_serves_saved_minutes() {
    assert_eq!(run(500_085).violations, []);
}
