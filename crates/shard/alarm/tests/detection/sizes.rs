//! What a ruled flood's readings prove of its size.

use std::ops::Range;

use floodwall_model::Class::Udp;
use floodwall_model::{Escalation, Limit, Row, Threshold, Volume};
use ipnet::IpNet;
use itertools::iproduct;

use crate::rig::*;

/// A row whose blackhole's size is worth so many samples.
fn sized(worth: u64) -> Row {
    let blackhole = Threshold::Above(Limit { pps: worth * u64::from(RATE), ..Limit::NONE });
    let escalation = Escalation { blackhole, ..Escalation::NONE };
    Row { escalation, ..row("10.1.0.0/16", [worth / 4, 1 << 20, 1 << 20]) }
}

fn ruled(row: Row) -> Shard {
    let mut shard = Shard::with_collectors(vec![row], 1);
    shard.set_rule(victim()[0].into(), Some(Udp.into()));
    shard
}

/// The first second that is read as over the size, and the first that is proved to be.
fn first_over(shard: &mut Shard, worth: u64, seconds: Range<i64>) -> [Option<i64>; 2] {
    let (target, mut first) = (IpNet::from(victim()[0]), [None; 2]);
    shard.detector.set_reading(target, true);
    for second in seconds {
        shard.play_until(1000 * second + 3000);
        let epoch = START.epoch() + second;
        let read: Volume = shard.detector.reading(target, epoch).in_second.iter().map(|it| it.1).sum();
        let proved = read.less(shard.detector.unproved(target, epoch, read).unwrap_or_default());
        for (first, size) in first.iter_mut().zip([read, proved]) {
            *first = first.or((size.packets > worth * u64::from(RATE)).then_some(second));
        }
    }
    first
}

#[test]
fn chance_proves_no_size() {
    for (worth, load) in [(20, 0.75), (150, 0.9)] {
        let (mut shard, pps) = (ruled(sized(worth)), load * worth as f64 * f64::from(RATE));
        shard.sample_at_random(&victim(), sample(victim()[0], Udp, START), pps, 2000..90_000);
        let [read, proved] = first_over(&mut shard, worth, 0..90);
        assert_eq!((read.is_some(), proved), (true, None), "{worth}");
    }
}

#[test]
fn samples_that_crowd_within_their_slack_prove_no_size() {
    let mut shard = ruled(sized(1000));
    shard.send(&victim(), Udp, 750, 2000..10_000);
    shard.send(&victim(), Udp, 1100, 10_000..13_000);
    shard.doubt_times(1500);
    let [read, proved] = first_over(&mut shard, 1000, 0..16);
    assert_eq!((read.is_some(), proved), (true, None));
}

#[test]
fn a_flood_over_a_size_proves_it_in_time() {
    let cases =
        [(1000, 1.05, 0, 2), (20, 2.0, 0, 2), (20, 1.2, 0, 10), (1000, 2.0, 1300, 3), (1000, 1.1, 1300, 17)];
    for case @ ((worth, load, slack_ms, within), onset) in iproduct!(cases, [2000, 2400]) {
        let mut shard = ruled(sized(worth));
        shard.send(&victim(), Udp, (load * worth as f64) as i64, onset..24_000);
        shard.doubt_times(slack_ms);
        let [_, proved] = first_over(&mut shard, worth, 0..22);
        assert!(proved.is_some_and(|second| second <= 2 + within), "{case:?}: {proved:?}");
    }
}

/// Its totals began before its row had a size.
#[test]
#[should_panic(expected = "chance is taken for a proof")]
fn known_issue_chance_in_a_flood_that_goes_as_totals_proves_no_size() {
    let mut shard = ruled(Row { escalation: Escalation::NONE, ..sized(20) });
    shard.sample_at_random(&victim(), sample(victim()[0], Udp, START), 15.0 * f64::from(RATE), 2000..90_000);
    shard.play_until(15_000);
    shard.replan(vec![sized(20)], 16);
    let [_, proved] = first_over(&mut shard, 20, 20..90);
    assert_eq!(proved, None, "chance is taken for a proof");
}
