//! Judgements that are made on another thread, while the replica goes on.

use floodwall_model::Class::{Tcp, Udp};
use floodwall_model::{Limit, Row};

use crate::rig::*;

const CARPETED: &str = "10.2.0.0/16";

/// The carpeted row has a limit of its own, or its customer has a total.
fn rows(limit: u64, is_total: bool) -> Vec<Row> {
    let mut wide = row(CARPETED, [100, 10_000, if is_total { 1 << 30 } else { limit }]);
    let total = Limit { pps: limit * u64::from(RATE), ..Limit::NONE };
    wide.limits.change_extras(|it| it.total = is_total.then_some(total));
    vec![row("10.1.0.0/16", [100, 1000, 20_000]), wide]
}

/// A second of a carpet at twice its limit, all of which arrives at 1,000 ms. Its dossier takes 1,500 ms.
fn carpeted(is_total: bool) -> Shard {
    let mut shard = Shard::new(rows(75_000, is_total));
    shard.send(&hosts(CARPETED), Udp, 150_000, 0..1000);
    shard.samples.iter_mut().for_each(|(arrival, _)| *arrival = START.plus_ms(1000));
    (shard.poll_ms, shard.dossier_ms) = (Some(100), 1500);
    shard
}

#[test]
fn a_flood_is_blocked_while_a_carpet_or_a_total_is_judged() {
    for is_total in [false, true] {
        let mut shard = carpeted(is_total);
        shard.send(&victim(), Udp, 200, 1400..2400);
        let meanwhile = targets(&shard.play_until(2400));
        assert!(shard.detector.cost() < 100_000, "{} on the replica's own thread", shard.detector.cost());
        assert_eq!((meanwhile, shard.dossiers.len()), (vec!["10.1.2.3/32".into()], 1));
        assert_eq!(targets(&shard.play_until(6500)), [CARPETED], "{is_total}");
    }
}

#[test]
fn a_judgement_outlasts_plans_that_change_only_other_rows() {
    for is_total in [false, true] {
        let mut shard = carpeted(is_total);
        for second in 2..9 {
            let other = row(&format!("9.{second}.0.0/16"), [100, 1000, 20_000]);
            shard.replan([vec![other], rows(75_000, is_total)].concat(), second);
        }
        assert_eq!(targets(&shard.play_until(6500)), [CARPETED], "{is_total}");
    }
}

#[test]
fn a_flood_that_comes_and_goes_during_a_judgement_is_judged_next() {
    let mut shard = Shard::new(rows(160_000, false));
    shard.send(&hosts(CARPETED), Tcp, 150_000, 0..1000);
    shard.samples.iter_mut().for_each(|(arrival, _)| *arrival = START.plus_ms(1000));
    (shard.poll_ms, shard.dossier_ms) = (Some(100), 1500);
    shard.send(&hosts(CARPETED), Udp, 500_000, 1500..2100);
    assert!(shard.play_until(2400).is_empty() && shard.dossiers.len() == 1);
    shard.dossier_ms = 100;
    assert_eq!(targets(&shard.play_until(5000)), [CARPETED]);
}

#[test]
fn a_judgement_by_a_limit_that_has_since_been_raised_blocks_nothing() {
    for is_total in [false, true] {
        let mut shard = carpeted(is_total);
        shard.play_until(3000);
        shard.replan(rows(300_000, is_total), 4);
        assert_eq!((shard.rules.len(), shard.dossiers.len()), (0, 1));
        assert_eq!(shard.play_until(6500), []);
    }
}
