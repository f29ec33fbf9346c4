//! Storms that bring more warm targets at once than a replica has credit for.

use floodwall_model::Class::{Gre, Udp};
use itertools::Itertools;

use crate::rig::*;

const ROWS: usize = 400;
const VICTIMS: usize = ROWS * 14;

/// Fourteen hosts in each of many rows are flooded for a time, and a watch takes 200 ms to reach the collector.
fn storm(ms: i64) -> Shard {
    let stormed = Vec::from_iter((0..ROWS).map(|n| format!("10.{}.{}.0/28", 64 + n / 256, n % 256)));
    let rows = stormed.iter().map(|it| row(it, [20, 1 << 20, 1 << 20]));
    let mut shard =
        Shard::with_collectors(rows.chain([row("10.1.0.0/16", [100, 1000, 20_000])]).collect(), 1);
    (shard.watch_ms, shard.commits) = (vec![200], false);
    stormed.iter().for_each(|it| shard.send(&hosts(it), Udp, 14 * 80, 0..ms));
    shard
}

fn proved(shard: &Shard) -> usize {
    std::collections::BTreeSet::from_iter(shard.all_crossings.iter().map(|(_, it)| it.target)).len()
}

#[test]
fn another_rows_flood_goes_ahead_of_the_victims_that_wait() {
    let mut shard = storm(1200);
    shard.send(&victim(), Udp, 200, 60..1200);
    shard.play_until(660);
    assert!(shard.detector.waiting() > 0 && proved(&shard) < VICTIMS);
    assert!(shard.all_crossings.iter().any(|(_, it)| it.target.addr() == victim()[0]));
}

#[test]
fn a_flood_that_ends_while_it_waits_is_still_proved() {
    let mut shard = storm(600);
    shard.play_until(600);
    assert!(shard.detector.waiting() > 0);
    shard.play_until(2300);
    assert_eq!((proved(&shard), shard.detector.waiting()), (VICTIMS, 0));
}

/// The last victims wait either for credit or for a judgement. The cover misses their protocol, so each has to be proved.
#[test]
fn victims_outside_a_cover_go_ahead_of_those_inside_it() {
    for (cover, watch_ms, poll_ms) in [("10.1.0.0/18", 600, None), ("10.1.0.0/20", 20, Some(500))] {
        let mut shard = Shard::with_collectors(vec![row("10.0.0.0/8", [20, 1 << 20, 1 << 30])], 1);
        (shard.watch_ms, shard.poll_ms, shard.commits) = (vec![watch_ms], poll_ms, false);
        let (covered, open) = (hosts(cover), hosts("10.2.0.0/28"));
        shard.send(&covered, Udp, covered.len() as i64 * 5, 0..600);
        shard.send(&open, Udp, open.len() as i64 * 5, 200..800);
        shard.samples.iter_mut().for_each(|(_, sample)| sample.packets = 30);
        shard.play_until(700);
        shard.set_rule(cover.parse().unwrap(), Some(Gre.into()));
        shard.play_until(9000);
        let order = shard.all_crossings.iter().map(|(_, it)| it.target.addr()).unique().collect_vec();
        let last = order.iter().rposition(|it| open.contains(it));
        assert_eq!(order.len(), covered.len() + open.len());
        assert!(last < Some(covered.len() / 2), "{last:?} with watches of {watch_ms} ms");
    }
}

/// Otherwise a replica that is slow to answer would be given twice the work.
#[test]
fn a_storms_victims_are_described_once_however_long_their_proofs_take() {
    let mut shard = storm(1200);
    shard.watch_ms = vec![1100];
    shard.play_until(7000);
    assert_eq!(proved(&shard), VICTIMS);
    assert!(shard.described_pasts <= VICTIMS * 21 / 20, "{} for {VICTIMS}", shard.described_pasts);
}

#[test]
fn a_collector_that_has_reconnected_is_waited_for_again() {
    let mut shard = storm(300);
    shard.watch_ms = vec![2200];
    shard.play_until(-1000);
    shard.detector.handle_lost(0);
    shard.play_until(2600);
    assert!(shard.detector.take_overdue() > 0);
}

#[test]
fn victims_that_wait_over_two_seconds_are_counted() {
    for (watch_ms, are_overdue) in [(200, false), (2200, true)] {
        let mut shard = storm(300);
        shard.watch_ms = vec![watch_ms];
        shard.play_until(2600);
        assert_eq!(shard.detector.take_overdue() > 0, are_overdue);
    }
}

#[test]
fn a_storm_of_heavy_records_makes_few_other_hosts_warm() {
    let mut shard = Shard::with_collectors(vec![row("10.0.0.0/8", [100, 1 << 20, 1 << 30])], 1);
    shard.commits = false;
    shard.send(&hosts("10.1.0.0/21"), Udp, 20_460, 0..500);
    shard.samples.iter_mut().for_each(|(_, sample)| sample.packets = 30);
    shard.send(&hosts("10.2.0.0/16"), Udp, 10_000, 0..500);
    shard.play_until(1000);
    assert!((2046..2100).contains(&shard.detector.watched()), "{}", shard.detector.watched());
}

#[test]
fn victims_that_bring_more_sums_are_admitted_fewer_at_a_time() {
    let mut shard = Shard::with_collectors(vec![row("10.0.0.0/8", [100, 1 << 20, 1 << 30])], 16);
    (shard.watch_ms, shard.commits) = (vec![1000; 16], false);
    shard.send(&hosts("10.1.0.0/20")[..2501], Udp, 2501 * 500, 0..1000);
    shard.play_until(1000);
    let waiting = shard.detector.waiting();
    shard.play_until(1600);
    let admitted = waiting - shard.detector.waiting();
    assert!((200..800).contains(&admitted), "{admitted} of {waiting}");
}

/// A replica on a busy machine takes about as long over each round of watches as they travel here.
#[test]
#[should_panic(expected = "are late")]
fn known_issue_a_slow_replica_proves_every_victim_of_a_large_storm_within_three_seconds() {
    let mut shard = Shard::with_collectors(vec![row("10.0.0.0/8", [20, 1 << 20, 1 << 30])], 1);
    (shard.watch_ms, shard.commits) = (vec![600], false);
    shard.send(&hosts("10.1.0.0/17")[..20_000], Udp, 20_000 * 5, 0..600);
    shard.samples.iter_mut().for_each(|(_, sample)| sample.packets = 30);
    shard.play_until(3200);
    let in_time = proved(&shard);
    shard.play_until(7000);
    assert!(proved(&shard) == 20_000 && shard.detector.take_overdue() > 0);
    assert!(in_time == 20_000, "{} are late", 20_000 - in_time);
}
