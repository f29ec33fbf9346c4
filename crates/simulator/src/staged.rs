//! Runs whose faults are written out. A seed's drawn faults change with the nodes' timing, but its cluster and floods do not.

use floodwall_fakes::World;

use crate::check;
use crate::fault::{Disk, Fault};
use crate::record::{Record, Span, seconds};
use crate::script::Script;

/// Plays a seed's floods under these faults, each from one simulated second to another.
fn play(seed: u64, faults: &[(f64, f64, Fault)]) -> (Script, Record) {
    let at = |second: &f64| World::START.plus_ms((1000.0 * second) as i64);
    let faults = faults.iter().map(|(from, to, fault)| (Span { from: at(from), to: at(to) }, fault.clone()));
    crate::record(seed, |nemesis, _| nemesis.stage_only(faults.collect()))
}

#[track_caller]
fn assert_holds(seed: u64, faults: &[(f64, f64, Fault)]) {
    let (script, record) = play(seed, faults);
    assert_eq!(check::all(&script, &record).violations, []);
}

fn crash(node: &str, first_disk: Disk) -> Fault {
    Fault::Crash { nodes: vec![node.into()], power_cut: true, first_disk }
}

/// A flood begins in second 93. One controller has missed the reload, one has lost it with its disk, and the third is down.
fn assert_blocks_without_votes(reloads: bool) {
    let mut faults = vec![
        (65.0, 86.0, crash("controller-2", Disk::Intact)),
        (83.0, 85.0, crash("controller-0", Disk::Wiped)),
        (83.0, 118.0, crash("controller-1", Disk::Intact)),
    ];
    faults.extend(reloads.then_some((66.0, 67.0, Fault::Reload { add_shard: false })));
    assert_holds(22_000_078, &faults);
}

#[test]
fn a_majority_of_controllers_that_cannot_vote_blocks() {
    assert_blocks_without_votes(false);
}

#[test]
fn a_majority_of_controllers_that_lacks_the_newest_plan_blocks() {
    assert_blocks_without_votes(true);
}

/// The same flood, with no reload. An enforcer restarts while none of the controllers that run has caught up.
fn assert_blocks_at_a_restarted_edge(disk: Disk) {
    let faults = [
        (65.0, 86.0, crash("controller-2", Disk::Intact)),
        (83.0, 85.0, crash("controller-0", Disk::Wiped)),
        (83.0, 118.0, crash("controller-1", Disk::Intact)),
        (84.0, 86.0, crash("enforcer-0", disk)),
    ];
    assert_holds(22_000_078, &faults);
}

#[test]
fn a_majority_of_controllers_that_cannot_vote_blocks_at_an_edge_that_has_restarted() {
    assert_blocks_at_a_restarted_edge(Disk::Intact);
}

#[test]
#[should_panic(expected = "was due at enforcer-0")]
fn known_issue_an_edge_with_an_empty_disk_takes_filters_from_controllers_that_cannot_vote() {
    assert_blocks_at_a_restarted_edge(Disk::Wiped);
}

/// A subnet's flood ends in second 22, and the added shard takes it over in second 38.
#[test]
fn an_added_shard_restarts_no_quiet_count() {
    let (_, record) = play(24_000_037, &[(32.1, 33.0, Fault::Reload { add_shard: true })]);
    let target = "96.0.0.0/24".parse().unwrap();
    let (last, _) =
        record.rules().rfind(|(_, rules)| rules.iter().any(|rule| rule.target() == target)).unwrap();
    assert!(seconds(last.from) < 90.0, "still listed at {last}");
}

/// A router stalls for 3 s in second 64, and carries bursts in seconds 79 and 82.
#[test]
fn an_earlier_stall_holds_no_rule() {
    assert_holds(24_000_217, &[]);
}

/// A flood through an sFlow agent is blocked in second 90, and another begins in second 92.
#[test]
#[should_panic(expected = "stalled")]
fn known_issue_windows_after_a_stream_thins_are_complete_in_a_whole_cluster() {
    assert_holds(33_000_603, &[]);
}
