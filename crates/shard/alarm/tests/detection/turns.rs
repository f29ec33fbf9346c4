//! No amount of one kind of work holds up another.

use std::net::IpAddr;

use floodwall_model::Class::Udp;
use floodwall_sketch::Sample;
use rand::prelude::*;

use crate::rig::*;

/// About a tenth of a second on one core.
const POLL_COST: usize = 5_000_000;
const ONSET: i64 = 12_000;

/// Innocent hosts at 0.7 of a limit that is worth about 8, behind agents with five rates and turns and a router that is late.
/// The replica has time for five polls a second.
fn busy_shard() -> (Shard, Vec<IpAddr>) {
    let rows = vec![row("10.1.0.0/16", [20, 1 << 20, 1 << 30]), row("10.2.0.0/16", [100, 1 << 20, 1 << 30])];
    let (mut shard, busy, mut all) = (Shard::with_collectors(rows, 1), hosts("10.1.0.0/23"), Vec::new());
    for (rate, turn_ms) in [(1000, 100), (2000, 250), (4096, 500), (4000, 1000), (8192, 1000), (4096, 0)] {
        let like = Sample { rate, ..sample(busy[0], Udp, START) };
        shard.sample_at_random(&busy, like, busy.len() as f64 * 14e3 / 6.0, 0..ONSET + 3000);
        if turn_ms > 0 {
            shard.send_in_turns(turn_ms);
        } else {
            shard.samples.iter_mut().for_each(|(at, _)| *at = at.plus_ms(shard.random.random_range(0..8000)));
        }
        all.append(&mut shard.samples);
    }
    (shard.samples, shard.poll_ms) = (all, Some(200));
    (shard, busy)
}

#[test]
fn innocent_hosts_near_a_low_limit_make_no_poll_long_and_delay_no_flood_in_any_row() {
    let (mut shard, busy) = busy_shard();
    shard.send(&hosts("10.2.0.1/32"), Udp, 400, ONSET..ONSET + 3000);
    shard.send(&hosts("10.1.9.1/32"), Udp, 80, ONSET..ONSET + 3000);
    shard.send(&busy[..3], Udp, 3 * 80, ONSET..ONSET + 3000);
    let mut blocked = Vec::new();
    for ms in (0..=ONSET + 2000).step_by(200) {
        let before = shard.detector.cost();
        blocked.extend(targets(&shard.play_until(ms)));
        let cost = shard.detector.cost() - before;
        assert!(cost <= POLL_COST, "the poll at {ms} ms cost {cost}");
    }
    blocked.sort();
    assert_eq!(blocked, ["10.1.0.1/32", "10.1.0.2/32", "10.1.0.3/32", "10.1.9.1/32", "10.2.0.1/32"]);
}

#[test]
fn an_unanswered_proof_is_repeated_while_other_targets_always_wait() {
    let (mut shard, _) = busy_shard();
    shard.commits = false;
    shard.send(&hosts("10.2.0.1/32"), Udp, 400, ONSET..ONSET + 3000);
    shard.play_until(ONSET + 1200);
    let first = shard.all_crossings.iter().filter(|(_, it)| !it.is_refit()).count();
    shard.play_until(ONSET + 3000);
    let all = shard.all_crossings.iter().filter(|(_, it)| !it.is_refit()).count();
    assert!(0 < first && first < all, "{first} crossings, and then {all}");
}

#[test]
fn a_replica_that_is_behind_tells_how_large_an_unanswered_flood_has_grown() {
    let mut shard = shard();
    (shard.commits, shard.stale_ms) = (false, 400);
    shard.detector.set_behind(true);
    shard.send(&victim(), Udp, 2000, 0..6000);
    // The budget's last tenth takes ten times. The whole size needs a repeat after a whole second of totals.
    for (ms, least) in [(2500, 10.0), (4500, 19.5)] {
        shard.play_until(ms);
        let loads = shard.all_crossings.iter().map(|(_, it)| it.limit.limit.load(it.volume()));
        let largest = loads.fold(0.0, f64::max);
        assert!((least..20.5).contains(&largest), "a flood of 20 times its limit was told as {largest}");
    }
}

#[test]
fn no_number_of_watches_makes_a_sum_of_every_record() {
    let mut shard = Shard::with_collectors(vec![row("10.0.0.0/8", [100, 1 << 20, 1 << 30])], 1);
    shard.detector.set_read(hosts("10.4.0.0/14").into_iter().take(140_000).map(Into::into).collect());
    shard.play_until(-2900);
    shard.send(&hosts("10.1.0.0/16"), Udp, 50_000, -2900..-2700);
    shard.play_until(-2600);
    assert!(shard.sums < 500, "{} of 10,000 innocent records came as sums", shard.sums);
}

#[test]
fn no_mix_of_rates_and_slack_makes_one_look_take_long() {
    let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", [20, 200, 1 << 30])], 1);
    let subnet = hosts("10.1.0.0/24");
    // Each host has had one heavy sample, which crosses its limit and proves nothing.
    for (host, power) in subnet.iter().flat_map(|host| (0..16).map(move |power| (*host, power))) {
        for _ in 0..if power < 8 { 4 } else { 1 } {
            let at = START.plus_ms(shard.random.random_range(-20_000..0));
            let mut odd = Sample { rate: 1 << power, ..sample(host, Udp, at) };
            odd.slack.early_ms = shard.random.random_range(0..900);
            shard.samples.push((START, odd));
        }
    }
    shard.poll_ms = Some(20);
    for ms in (0..=600).step_by(20) {
        let before = shard.detector.cost();
        shard.play_until(ms);
        let cost = shard.detector.cost() - before;
        assert!(cost <= 4 * POLL_COST, "the poll at {ms} ms cost {cost}");
    }
}
