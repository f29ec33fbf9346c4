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

/// Unlike a power cut, this closes the node's connections.
fn kill(node: &str, first_disk: Disk) -> Fault {
    Fault::Crash { nodes: vec![node.into()], power_cut: false, first_disk }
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
fn an_edge_with_an_empty_disk_takes_filters_from_controllers_that_cannot_vote() {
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
fn windows_after_a_stream_thins_are_complete_in_a_whole_cluster() {
    assert_holds(33_000_603, &[]);
}

/// A burst in second 59 gets a filter that cannot be committed. The one controller that has run throughout leads from
/// second 91, and the two that have restarted have never heard the second edge.
#[test]
fn a_filter_that_the_leader_dismisses_is_not_put_back_by_a_follower() {
    let faults = [
        (59.13, 84.0, kill("controller-2", Disk::Wiped)),
        (59.6, 91.2, kill("controller-0", Disk::Intact)),
        (82.0, 93.4, crash("enforcer-1", Disk::Intact)),
    ];
    assert_holds(33_005_612, &faults);
}

/// A flood of five protocols begins in second 102. Its UDP is over the limit only with the dead collector's share.
#[test]
fn a_protocol_whose_rise_is_plain_only_after_a_second_is_added() {
    assert_holds(33_023_514, &[(79.8, 113.7, crash("collector-2", Disk::Intact))]);
}

#[test]
fn a_flood_of_five_protocols_that_every_collector_hears_is_stopped() {
    assert_holds(33_023_514, &[]);
}

/// A flood begins in second 35. A third of it imitates the service, and with that service is just over the limit.
#[test]
fn a_flood_that_partly_imitates_its_service_is_stopped_in_time() {
    assert_holds(5_000_000_039, &[]);
}

/// Every controller is down for 40 s. Two return, one of them on an old disk, and floods begin in seconds 98 and 105.
fn assert_blocks_after_an_outage(enforcers_disk: Disk) {
    let faults = [
        (50.5, 89.97, kill("controller-0", Disk::OldCopy)),
        (50.5, 89.97, kill("controller-1", Disk::Intact)),
        (50.5, 117.8, kill("controller-2", Disk::Intact)),
        (60.85, 63.8, kill("enforcer-0", enforcers_disk)),
    ];
    assert_holds(44_000_093, &faults);
}

#[test]
fn an_edge_that_restarted_in_an_outage_of_the_controllers_takes_filters_before_they_can_vote() {
    assert_blocks_after_an_outage(Disk::Intact);
}

#[test]
fn an_edge_with_an_empty_disk_takes_filters_after_an_outage_of_the_controllers() {
    assert_blocks_after_an_outage(Disk::Wiped);
}

/// Every node restarts while one controller is down, so the others cannot vote. A carpet begins in second 136.
#[test]
fn a_carpet_is_blocked_after_most_nodes_restart_together_whatever_the_edges_disk_holds() {
    for disk in [Disk::Intact, Disk::OldCopy, Disk::Wiped] {
        let others = [
            "controller-0",
            "controller-1",
            "aggregator-0-0",
            "aggregator-0-1",
            "aggregator-0-2",
            "collector-0",
        ];
        let mut faults = vec![
            (82.71, 141.7, Fault::ClockJump("controller-1".into(), 5000)),
            (93.87, 141.7, crash("controller-2", Disk::Intact)),
            (120.65, 128.96, crash("enforcer-0", disk)),
        ];
        faults.extend(others.map(|node| (121.45, 128.96, crash(node, Disk::Intact))));
        assert_holds(45_003_937, &faults);
    }
}

/// A flood at six times its limit begins in second 73, and a third of it imitates the service. Half of it comes through
/// a router that is 0.7 s late.
#[test]
fn a_mimic_whose_samples_understate_it_is_stopped_in_time() {
    assert_holds(5_034_000_041, &[]);
}

/// There are five controllers. One is down, and another restarts without the plan that added a shard.
#[test]
#[should_panic(expected = "has yet to learn of shard")]
fn known_issue_a_controller_on_an_old_disk_serves_saved_minutes() {
    let faults = [
        (51.0, 52.0, Fault::Reload { add_shard: true }),
        (60.0, 95.0, crash("controller-0", Disk::Intact)),
        (64.5, 65.0, crash("controller-4", Disk::OldCopy)),
    ];
    assert_holds(500_085, &faults);
}

/// A collector restarts on a slow disk, and loses power again before it has closed its first window. That moment is
/// brief, so each round dies at another.
#[test]
#[should_panic(expected = "P2: a window settles within 4 s")]
fn known_issue_a_window_settles_in_time_though_a_collector_dies_twice() {
    let rounds = [(20.0, 4.649), (35.0, 4.949), (50.0, 5.249), (65.0, 5.549), (80.0, 5.849)];
    let faults = rounds.map(|(at, dies)| {
        [
            (
                at - 2.251,
                at + 4.408,
                Fault::SlowDisk("collector-1".into(), std::time::Duration::from_millis(1930)),
            ),
            (at - 1.771, at + 0.296, crash("collector-1", Disk::Intact)),
            (at + dies, at + 8.512, crash("collector-1", Disk::Torn)),
        ]
    });
    assert_holds(2_000_500_128, faults.as_flattened());
}
