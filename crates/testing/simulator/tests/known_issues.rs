//! One seed for each of the README's known issues that the simulator shows. `journal/final-seeds-0.6.0.md` has their causes.

use floodwall_simulator::run;

#[test]
#[should_panic(expected = "P2: an undisturbed window is complete within 4 s")]
fn known_issue_a_steady_agents_window_is_complete() {
    assert_eq!(run(1_000_001_132).violations, []);
}
