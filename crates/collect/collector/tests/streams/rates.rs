//! A collector returns from a restart or a cut with a sampling rate that may have been replaced.

use itertools::iproduct;

use crate::export::Format::Ipfix;
use crate::export::{Export, Senders};
use crate::rig::{COLLECTORS, REPLICAS, Rig};

/// The router announces 1 in 4,000, and then `rate` while the first collector is away. By that first rate it has twice the limit.
/// Returns once the second collector has stopped too, and the replicas have restarted.
async fn after_an_absence(rate: u32) -> Rig {
    let announces = vec![(0..1_000, 4_000), (12_000..13_000, rate)];
    let export = Export { announces, ..Export::new(Ipfix, 0..30_000) };
    let export = Export { senders: Senders::Flood(18_000, 1 << 24), ..export };
    let mut rig = Rig::start(&[export.clone(), export.second()], 50).await;
    rig.run_until(10_000).await;
    rig.kill_collector(0);
    rig.run_until(17_000).await;
    rig.kill_collector(1);
    rig.restart_replicas().await;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_saved_rate_blocks_only_if_no_collector_has_heard_it_replaced() {
    for (rate, other_returns_at) in
        [1_000, 4_000].into_iter().flat_map(|rate| [17_000, 20_000, 29_000].map(|at| (rate, at)))
    {
        let mut rig = after_an_absence(rate).await;
        rig.start_collector(0);
        rig.run_until(other_returns_at).await;
        rig.start_collector(1);
        rig.run_until(30_000).await;
        assert_eq!(
            rig.crossed_at.map(|at| at < 21_000),
            (rate == 4_000).then_some(true),
            "{rate}, {other_returns_at}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_saved_rate_is_no_newer_for_being_saved_again() {
    let mut rig = after_an_absence(1_000).await;
    REPLICAS.into_iter().for_each(|replica| rig.world.isolate(replica));
    rig.start_collector(0);
    rig.run_until(22_000).await;
    rig.kill_collector(0);
    rig.world.heal();
    rig.run_until(22_100).await;
    rig.start_collector(0);
    rig.run_until(30_000).await;
    assert_eq!(rig.crossed_at, None);
}

/// The router gives each collector a sampler of its own, and then the second `rate`, while the first is away.
async fn is_blocked_after_an_empty_disk(rate: u32) -> Vec<bool> {
    let mut is_blocked = Vec::new();
    for replicas_restart in [false, true] {
        let quiet = Export { senders: Senders::Flood(22_000, 1 << 24), ..Export::new(Ipfix, 0..26_000) };
        let first = Export { announces: vec![(0..1_000, 4_000)], ..quiet.clone() };
        let announces = vec![(0..1_000, 1_000), (15_000..16_000, rate)];
        let mut rig =
            Rig::start(&[first, Export { announces, seed: 1, during: 0..20_000, ..quiet.second() }], 50)
                .await;
        rig.run_until(12_000).await;
        (0..2).for_each(|place| rig.kill_collector(place));
        if replicas_restart {
            rig.restart_replicas().await;
        }
        rig.run_until(13_000).await;
        rig.world.restore_disk(COLLECTORS[1], Default::default());
        rig.start_collector(1);
        rig.run_until(18_000).await;
        rig.start_collector(0);
        rig.run_until(26_000).await;
        is_blocked.push(rig.crossed_at.is_some());
    }
    is_blocked
}

#[tokio::test(start_paused = true)]
async fn a_new_rate_that_is_heard_on_an_empty_disk_is_a_change() {
    assert_eq!(is_blocked_after_an_empty_disk(2_000).await, [false; 2]);
}

/// Each collector has been told its rate once. So two samplers send the same bytes as one whose rate went from 1 in 1,000 to 1 in
/// 4,000 and back, with timers that told each collector only a part of that. Its traffic is at half of the limit.
#[tokio::test(start_paused = true)]
async fn two_samplers_equal_a_change_between_announcements_which_gets_the_lower_rate() {
    assert_eq!(is_blocked_after_an_empty_disk(1_000).await, [false; 2]);
}

#[tokio::test(start_paused = true)]
async fn two_samplers_that_have_been_announced_in_turn_keep_their_rates() {
    let rounds = |first: i64, last: i64, rate| {
        Vec::from_iter((first..last).step_by(3_000).map(|at| (at..at + 100, rate)))
    };
    let quiet = Export { senders: Senders::Flood(22_000, 1 << 24), ..Export::new(Ipfix, 0..26_000) };
    let second =
        Export { announces: rounds(1_000, 20_000, 1_000), seed: 1, during: 0..20_000, ..quiet.second() };
    let mut rig = Rig::start(&[Export { announces: rounds(0, 12_000, 4_000), ..quiet }, second], 50).await;
    rig.run_until(12_000).await;
    rig.kill_collector(0);
    rig.run_until(18_000).await;
    rig.start_collector(0);
    rig.run_until(26_000).await;
    assert!(rig.crossed_at.is_some());
}

/// The second collector is told 1 in 1,000 before and after the first is told 1 in 4,000, and never hears of that.
#[tokio::test(start_paused = true)]
async fn a_rate_that_is_only_repeated_outdates_one_that_came_in_between() {
    for restarts in [false, true] {
        let export = Export { senders: Senders::Flood(28_000, 1 << 24), ..Export::new(Ipfix, 0..36_000) };
        let first = Export { announces: vec![(0..1_000, 1_000), (11_000..12_000, 4_000)], ..export.clone() };
        let second = Export {
            announces: vec![(0..1_000, 1_000), (23_000..24_000, 1_000)],
            during: 0..27_000,
            ..export.second()
        };
        let mut rig = Rig::start(&[first, second], 50).await;
        rig.run_until(16_000).await;
        rig.kill_collector(0);
        if restarts {
            rig.kill_collector(1);
            rig.run_until(20_000).await;
            rig.start_collector(1);
        }
        rig.run_until(28_000).await;
        rig.start_collector(0);
        rig.run_until(36_000).await;
        assert_eq!(rig.crossed_at, None, "{restarts}");
    }
}

/// The path to the first collector is cut from 8 to 20 s. By the first rate the router has twice the limit from then on.
#[tokio::test(start_paused = true)]
async fn a_rate_blocks_after_a_cut_only_if_it_was_not_replaced_meanwhile() {
    let mut wrong = Vec::new();
    for case @ (rate, at, healed_at) in
        iproduct!([1_000, 4_000], [9_000, 18_000], [None, Some(20_000), Some(24_000)])
    {
        let announces = vec![(0..1_000, 4_000), (at..at + 500, rate)];
        let whole =
            Export { announces, senders: Senders::Flood(20_000, 1 << 24), ..Export::new(Ipfix, 0..30_000) };
        let [before, after] = [0..8_000, 20_000..30_000].map(|during| Export { during, ..whole.clone() });
        let after = Export { first_number: after.first_number + 100, ..after };
        let mut rig = Rig::start(&[before, after, Export { during: 0..20_000, ..whole.second() }], 50).await;
        rig.run_until(8_000).await;
        if let Some(healed_at) = healed_at {
            rig.world.isolate(COLLECTORS[0]);
            rig.run_until(healed_at).await;
            rig.world.heal();
        }
        rig.run_until(30_000).await;
        if rig.crossed_at.is_some() != (rate == 4_000) {
            wrong.push(case);
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

/// The second collector misses 1 in 4,000, and the first misses the return to 1 in 1,000. By the former it has twice the limit.
#[tokio::test(start_paused = true)]
async fn a_rate_that_is_changed_back_is_new_to_a_collector_that_missed_it() {
    let announces = vec![(0..1_000, 1_000), (11_000..12_000, 4_000), (23_000..24_000, 1_000)];
    let export =
        Export { announces, senders: Senders::Flood(28_000, 1 << 24), ..Export::new(Ipfix, 0..36_000) };
    let mut rig = Rig::start(&[export.clone(), export.second()], 50).await;
    rig.run_until(8_000).await;
    rig.kill_collector(1);
    rig.run_until(16_000).await;
    rig.kill_collector(0);
    rig.run_until(20_000).await;
    rig.start_collector(1);
    rig.run_until(28_000).await;
    rig.start_collector(0);
    rig.run_until(36_000).await;
    assert_eq!(rig.crossed_at, None);
}
