//! Replicas that are behind, and shards that are busy.

use std::net::Ipv6Addr;

use floodwall_model::BuiltIn;
use floodwall_model::Class::{Icmp, Tcp, Udp};
use floodwall_sketch::Sample;
use rand::prelude::*;

use crate::rig::*;

#[test]
fn a_replica_that_is_behind_proves_new_floods_and_says_that_it_has_not_heard_all_of_the_old() {
    let mut shard = shard();
    shard.send(&victim(), Udp, 200, 0..9000);
    shard.send(&victim(), Icmp, 200, 4000..9000);
    shard.send(&hosts("10.1.9.9/32"), Udp, 150, 4000..5000);
    assert_eq!(targets(&shard.play_until(3000)), ["10.1.2.3/32"]);
    shard.stale_ms = 400;
    shard.detector.set_behind(true);
    assert_eq!(targets(&shard.play_until(6000)), ["10.1.2.3/32", "10.1.9.9/32"]);
    shard.detector.set_behind(false);
    shard.play_until(9000);
    let heard = [1, 4, 7].map(|second| shard.detector.has_heard(0, START.epoch() + second));
    assert_eq!(heard, [Some(true), Some(false), Some(true)]);
}

#[test]
fn a_starved_replica_proves_a_lasting_flood_within_two_seconds_of_reading_its_start() {
    for onset in (1000..2000).step_by(50) {
        let mut shard = shard().seeded(onset as u64);
        shard.stale_ms = 600;
        shard.detector.set_behind(true);
        shard.send(&victim(), Udp, 200, onset..onset + 4000);
        assert!(delay(&shard.play()[0], onset + 600) < 2000, "onset {onset}");
    }
}

#[test]
fn a_starved_replica_proves_every_burst() {
    for onset in (1000..2000).step_by(50) {
        let mut shard = shard().seeded(onset as u64);
        shard.stale_ms = 600;
        shard.detector.set_behind(true);
        shard.send(&victim(), Udp, 150, onset..onset + 1000);
        assert!(!shard.play().is_empty(), "missed from {onset}");
    }
}

#[test]
fn one_of_three_starved_replicas_proves_every_burst() {
    for (onset, per_second, ms) in
        (1000..2000).step_by(25).flat_map(|onset| [(onset, 150, 1000), (onset, 1500, 100)])
    {
        let proves = |place: usize| {
            let mut shard = shard().seeded(onset as u64);
            shard.stale_ms = 600;
            shard.detector.set_place(0, place);
            shard.detector.set_behind(true);
            shard.send(&victim(), Udp, per_second, onset..onset + ms);
            !shard.play().is_empty()
        };
        assert!((0..3).any(proves), "missed {ms} ms from {onset}");
    }
}

#[test]
fn a_busy_shard_adds_up_a_burst_whose_halves_arrive_twenty_seconds_apart() {
    let mut shard =
        Shard::new(vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("10.64.0.0/12", [100, 1000, 1 << 20])]);
    shard.sample_at_random(&hosts("10.64.0.0/14"), sample(victim()[0], Tcp, START), 220e6, 0..22_000);
    shard.send(&victim(), Udp, 75, 1000..2000);
    shard.send_late(&victim(), Udp, 75, 1000..2000, 20_000);
    assert!(!shard.play().is_empty() && shard.too_late == 0, "missed");
}

#[test]
fn records_that_come_after_a_busy_collector_has_forgotten_their_time_are_reported() {
    let rows = vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("10.64.0.0/12", [100, 1000, 1 << 20])];
    let mut shard = Shard::with_collectors(rows, 1);
    shard.sample_at_random(&hosts("10.64.0.0/14"), sample(victim()[0], Tcp, START), 250e6, 0..22_000);
    shard.send_late(&victim(), Udp, 30, 6000..7000, 15_000);
    shard.send_late(&victim(), Udp, 75, 1000..2000, 20_000);
    shard.play();
    assert_eq!(shard.too_late, 75);
}

#[test]
fn a_flood_is_blocked_if_it_is_exported_within_the_horizon_and_otherwise_its_records_are_reported() {
    for (late_ms, blocked, too_late) in [(155_000, 1, 0), (180_000, 0, 5000), (3_600_000, 0, 5000)] {
        let mut shard = shard();
        shard.send_late(&victim(), Udp, 1000, -late_ms..5000 - late_ms, late_ms);
        assert_eq!((shard.play().len(), shard.too_late), (blocked, too_late));
    }
}

#[test]
fn a_storms_unanswered_floods_mostly_go_as_totals_and_hide_no_new_vector() {
    let mut shard = Shard::with_collectors(vec![row("10.0.0.0/8", [20, 1 << 20, 1 << 30])], 1);
    let victims = hosts("10.1.0.0/20");
    shard.commits = false;
    shard.send(&victims, Udp, 60 * victims.len() as i64, 0..8000);
    shard.send(&victim(), Icmp, 200, 7000..8000);
    shard.play_until(4000);
    let sums = shard.sums;
    shard.play_until(7500);
    assert!(shard.sums - sums < 6 * victims.len(), "{} sums", shard.sums - sums);
    assert!(shard.all_crossings.iter().any(|(_, crossing)| crossing.classes.contains(Icmp)));
}

/// A storm of six seconds on `rows` rows, at a replica that has little time to judge. It comes with its victims' number.
fn storm(rows: usize) -> (Shard, usize) {
    let stormed: Vec<_> =
        (0..rows).map(|n| format!("10.{}.{}.0/{}", 64 + n / 256, n % 256, 20 + rows.ilog2())).collect();
    let all = stormed.iter().map(String::as_str).chain(["10.1.0.0/16"]);
    let mut shard = Shard::with_collectors(all.map(|it| row(it, [20, 1 << 20, 1 << 20])).collect(), 1);
    shard.poll_ms = Some(400);
    stormed.iter().for_each(|it| shard.send(&hosts(it), Udp, 50 * hosts(it).len() as i64, 0..6000));
    (shard, stormed.iter().map(|it| hosts(it).len()).sum())
}

/// How long a flood on one more row takes to be found.
fn delay_beside_a_storm(rows: usize) -> i64 {
    let (mut shard, _) = storm(rows);
    shard.send(&victim(), Udp, 200, 2000..4000);
    let crossings = shard.play_until(6000);
    crossings.iter().find(|it| it.target.addr() == victim()[0]).map_or(i64::MAX, |it| delay(it, 2000))
}

#[test]
fn a_storm_on_one_row_does_not_keep_a_flood_on_another_from_being_judged() {
    let delay = delay_beside_a_storm(1);
    assert!(delay < 2000, "found after {delay} ms");
}

#[test]
fn a_storm_on_thousands_of_rows_delays_no_other_flood() {
    let delay = delay_beside_a_storm(2048);
    assert!(delay < 3000, "found after {delay} ms");
}

#[test]
fn a_storm_that_a_replica_has_no_time_to_judge_is_blocked_whole() {
    let (mut shard, victims) = storm(2048);
    assert_eq!(shard.play_until(16_000).len(), victims, "missed");
}

#[test]
fn a_replica_that_has_been_behind_mutes_blocked_carpets_and_still_finds_what_is_new() {
    let all = hosts("10.1.0.0/16");
    let scattered: Vec<_> = (0..all.len()).map(|n| all[n * 7919 % all.len()]).collect();
    let (flooded, target) = (scattered, "10.1.0.0/16".parse().unwrap());
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [100, 1000, 2000])]);
    shard.send(&flooded, Udp, 4000, 0..70_000);
    shard.send(&victim(), Udp, 200, 8000..10_000);
    shard.send(&flooded, Icmp, 4000, 12_000..14_000);
    shard.play_until(3000);
    [true, false].into_iter().for_each(|is_behind| shard.detector.set_behind(is_behind));
    shard.play_until(4100);
    let sums = shard.sums;
    shard.play_until(8000);
    assert_eq!(shard.sums, sums);
    assert_eq!(targets(&shard.play_until(9000)), ["10.1.2.3/32"]);
    assert!(shard.play_until(13_000).iter().any(|it| it.target == target && it.classes.contains(Icmp)));
    shard.play_until(69_000);
    let muted = [1, 6, 60, 67].map(|second| shard.detector.is_muted(target, START.epoch() + second));
    assert_eq!(muted, [false, true, true, false]);
}

#[test]
fn a_replica_that_is_ten_seconds_behind_gives_up_all_but_the_last_three() {
    let mut shard = shard();
    shard.send(&hosts("10.1.9.9/32"), Udp, 200, 2000..4000);
    shard.send(&victim(), Udp, 200, 9000..11_000);
    shard.play_until(1000);
    shard.detector.set_behind(true);
    let mut blocked = Vec::new();
    for ms in (1020..=12_500).step_by(20) {
        shard.stale_ms = (12_000 - ms).max(0);
        blocked.extend(shard.play_until(ms));
    }
    assert_eq!(targets(&blocked), ["10.1.2.3/32"]);
    assert_eq!(shard.detector.has_heard(0, START.epoch() + 3), Some(false));
}

#[test]
fn a_busy_collector_adds_up_a_burst_whose_halves_arrive_five_million_records_apart_from_a_router_that_is_always_late()
 {
    let rows = vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("10.64.0.0/12", [100, 1000, 1 << 20])];
    let mut shard = Shard::with_collectors(rows, 1);
    shard.sample_at_random(&hosts("10.64.0.0/14"), sample(victim()[0], Tcp, START), 250e6, 0..22_000);
    shard.send_late(&hosts("10.1.9.9/32"), Udp, 1, -20_000..2000, 20_000);
    shard.send(&victim(), Udp, 75, 1000..2000);
    shard.send_late(&victim(), Udp, 75, 1000..2000, 20_000);
    assert!(!shard.play().is_empty() && shard.too_late == 0, "missed");
}

#[test]
fn each_of_three_rationed_replicas_proves_a_flood_of_two_seconds_from_a_part_of_the_signs() {
    for (onset, place) in (1000..2000).step_by(50).flat_map(|onset| [0, 1, 2].map(|place| (onset, place))) {
        let mut shard = shard().seeded(onset as u64);
        shard.stale_ms = 720;
        shard.detector.set_place(0, place);
        shard.detector.set_behind(true);
        shard.detector.set_rationed(true);
        shard.send(&victim(), Udp, 200, onset..onset + 2000);
        assert!(shard.play().first().is_some_and(|it| delay(it, onset) < 2500), "{place} from {onset}");
    }
}

#[test]
fn a_rationed_replica_that_keeps_falling_behind_leaves_a_victims_usual_protocol_alone() {
    for onset in (5000..7000).step_by(100) {
        let mut shard = shard().seeded(onset as u64);
        shard.detector.set_behind(true);
        shard.detector.set_rationed(true);
        shard.sample_at_random(&victim(), sample(victim()[0], Tcp, START), 40e3, -3000..12_000);
        shard.sample_at_random(&victim(), sample(victim()[0], Udp, START), 200e3, onset..12_000);
        let mut blocked = Vec::new();
        for ms in (0..12_000).step_by(20) {
            shard.stale_ms = 2000 - ms % 2000;
            blocked.extend(
                shard.play_until(ms).iter().map(|it| (it.classes.contains(Udp), it.classes.contains(Tcp))),
            );
        }
        assert_eq!(blocked, [(true, false)], "from {onset}");
    }
}

#[test]
fn a_replica_that_works_off_a_pause_finds_every_burst_in_it() {
    for onset in (1000..2000).step_by(50) {
        let mut shard = shard().seeded(onset as u64);
        shard.send(&victim(), Udp, 150, onset..onset + 1000);
        shard.detector.set_behind(true);
        let mut blocked = Vec::new();
        for ms in (0..=6000).step_by(20) {
            shard.stale_ms = (5000 - ms).max(0);
            blocked.extend(shard.play_until(ms));
        }
        assert_eq!(targets(&blocked), ["10.1.2.3/32"], "from {onset}");
    }
}

#[test]
fn a_replica_that_is_behind_takes_totals_of_a_host_that_a_sibling_has_had_blocked() {
    let mut shard = shard();
    shard.detector.set_behind(true);
    shard.poll_ms = Some(i64::MAX);
    shard.send(&victim(), Udp, 200, 0..5000);
    shard.play_until(1000);
    shard.set_rule(victim()[0].into(), Some(Udp.into()));
    shard.play_until(2500);
    let sums = shard.sums;
    shard.play_until(5000);
    assert!(sums > 0 && shard.sums == sums, "{sums} sums, and then {}", shard.sums);
}

#[test]
fn a_lasting_spray_of_long_flows_that_only_raises_an_alert_is_seldom_read() {
    let mut row = row("2001:db8::/32", [200, 2000, 20_000]);
    row.limits.built_in = BuiltIn::ALL;
    let mut shard = Shard::with_collectors(vec![row], 1);
    for ms in 0..60_000 {
        let host = Ipv6Addr::new(0x2001, 0xdb8, shard.random.random_range(0..10_000), 0, 0, 0, 0, 1);
        let (at, packets) = (START.plus_ms(ms), shard.random.random_range(1..99));
        shard
            .samples
            .push((at, Sample { packets, start: at.plus_ms(-20_000), ..sample(host.into(), Udp, at) }));
    }
    shard.play_until(50_000);
    let before = shard.detector.work();
    shard.play_until(60_000);
    let (at, last) = shard.all_crossings.last().unwrap();
    assert!(at.ms_since(START) > 54_000 && last.target.prefix_len() == 32);
    let work = shard.detector.work() - before;
    assert!(work < 50 * shard.samples.len(), "{work} shares were read in ten seconds");
}
