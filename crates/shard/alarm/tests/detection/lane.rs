//! Watches, copies, plans and repeats: all that lies around a proof.

use floodwall_model::Class::{Icmp, Ntp, Other, Tcp, Udp};
use floodwall_model::{BuiltIn, ClassSet, Level, Unit};
use floodwall_sketch::{Sample, Treatment};

use crate::rig::*;

#[test]
fn a_burst_is_proved_from_the_backfill_whatever_the_luck_of_its_signs_and_a_slow_watch() {
    for seed in 0..1000 {
        let (mut shard, onset) = (shard().seeded(seed), 1000 + seed as i64);
        shard.watch_ms.fill(seed as i64 % 4 * 200);
        shard.send(&victim(), Udp, 150, onset..onset + 1000);
        assert_eq!(targets(&shard.play()), ["10.1.2.3/32"], "seed {seed}");
    }
}

/// A shard with a great deal of light traffic.
fn busy_shard(during: std::ops::Range<i64>) -> Shard {
    let mut shard =
        Shard::new(vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("10.64.0.0/12", [100, 1000, 1 << 20])]);
    let like = sample(victim()[0], Tcp, START);
    shard.sample_at_random(&hosts("10.64.0.0/14"), like, 220e6, during);
    shard
}

#[test]
fn a_busy_shard_watches_only_warm_targets_even_in_a_backlog() {
    let mut shard = busy_shard(0..12_000);
    shard.send(&victim(), Udp, 85, 0..12_000);
    shard.send(&hosts("10.1.9.9/32"), Udp, 40, 0..12_000);
    for (arrival, _) in shard.samples.iter_mut().filter(|(at, _)| (2000..5000).contains(&at.ms_since(START)))
    {
        *arrival = START.plus_ms(5000);
    }
    shard.play_until(5500);
    assert!(shard.detector.watched() < 10, "{}", shard.detector.watched());
    assert_eq!(shard.play_until(12_000), []);
    assert!(
        shard.detector.whole_watch().start.into_iter().map(|(prefix, _)| prefix).eq([victim()[0].into()])
    );
}

#[test]
fn a_backlog_of_all_routers_starts_few_watches_and_a_flood_in_it_is_found() {
    let mut shard = busy_shard(0..8000);
    shard.send(&victim(), Udp, 200, 2500..4500);
    shard.send(&hosts("10.1.64.0/25"), Udp, 126 * 5, 0..8000);
    let stalled = shard.samples.extract_if(.., |(at, _)| (2000..6000).contains(&at.ms_since(START)));
    shard.copies = stalled.map(|(sent, sample)| (START.plus_ms(6000), 0, sent, sample)).collect();
    assert_eq!(targets(&shard.play_until(6500)), ["10.1.2.3/32"]);
    assert!(shard.detector.watched() < 10, "{}", shard.detector.watched());
}

#[test]
fn a_busy_shard_finds_every_burst_and_with_a_slow_exporter_one_that_comes_in_halves() {
    for late_ms in [0, 3000] {
        let (mut shard, victims) = (busy_shard(0..13_000), hosts("10.1.0.0/16").into_iter().step_by(331));
        shard.send_late(&hosts("10.64.0.0/14"), Tcp, 10_000, 0..10_000, late_ms);
        for (victim, n) in victims.clone().zip(0..) {
            let onset = 7000 + 10 * n;
            shard.send(&[victim], Udp, 75, onset..onset + 1000);
            shard.send_late(&[victim], Udp, 75, onset..onset + 1000, late_ms);
        }
        assert_eq!(shard.play().len(), victims.count(), "{late_ms} ms");
    }
}

#[test]
fn a_busy_shard_finds_a_burst_that_comes_in_five_parts_over_eight_seconds_however_late_the_first() {
    for first_ms in [0, 20_000] {
        let mut shard = busy_shard(first_ms..first_ms + 11_000);
        let victims = hosts("10.1.0.0/16").into_iter().step_by(331);
        for (victim, n) in victims.clone().zip(0..) {
            for part in 0..5 {
                shard.send_late(&[victim], Udp, 30, 5 * n..5 * n + 1000, first_ms + part * 2000);
            }
        }
        assert_eq!(shard.play().len(), victims.count(), "{first_ms} ms");
    }
}

#[test]
fn a_busy_shard_with_an_exporter_that_is_always_fifteen_seconds_late_waits_that_long_for_half_a_burst() {
    let mut shard = busy_shard(19_000..36_000);
    shard.send_late(&hosts("10.64.0.0/14"), Tcp, 10, 0..22_000, 15_000);
    shard.send(&victim(), Udp, 75, 20_000..21_000);
    shard.send_late(&victim(), Udp, 75, 20_000..21_000, 15_000);
    assert_eq!(targets(&shard.play()), ["10.1.2.3/32"]);
}

#[test]
fn a_burst_is_found_on_top_of_a_long_flow_that_is_exported_eight_seconds_after_it() {
    let mut shard = busy_shard(20_000..31_000);
    shard.send(&victim(), Udp, 60, 21_000..22_000);
    let (start, end) = (START, START.plus_ms(30_000));
    let each = |_| (end, Sample { start, end, packets: 30, bytes: 15_000, ..sample(victim()[0], Udp, end) });
    shard.samples.extend((0..90).map(each));
    assert_eq!(targets(&shard.play()), ["10.1.2.3/32"]);
}

#[test]
fn a_wide_rule_waits_until_every_collector_has_answered_the_watch() {
    let mut shard = shard();
    shard.watch_ms[1..].fill(300);
    shard.send(&hosts("10.1.2.0/24"), Udp, 254 * 200, 1000..3000);
    assert!(shard.play().iter().all(|crossing| crossing.level == Level::Host));
}

#[test]
fn a_late_router_that_carries_none_of_a_dense_carpet_does_not_delay_it() {
    let mut shard =
        Shard::new(vec![row("10.1.0.0/16", [1000, 400, 19_700]), row("10.2.0.0/24", [100, 1000, 1000])]);
    shard.send_late(&hosts("10.2.0.9/32"), Tcp, 50, 0..5000, 350);
    let all = hosts("10.1.0.0/16");
    shard.send(
        &(0..all.len()).map(|n| all[n * 263 % all.len()]).collect::<Vec<_>>(),
        Udp,
        51_200,
        2000..4000,
    );
    let crossings = shard.play();
    assert_eq!(targets(&crossings), ["10.1.0.0/16"]);
    assert!(delay(&crossings[0], 2000) <= 460, "{crossings:?}");
}

/// One router's evenly paced flood, as a collector gets it `late_ms` after it was sent.
fn copy(shard: &mut Shard, collector: usize, per_second: i64, during: std::ops::Range<i64>, late_ms: i64) {
    for at in (during.start * per_second / 1000..during.end * per_second / 1000)
        .map(|n| START.plus_ms(n * 1000 / per_second))
    {
        shard.copies.push((at.plus_ms(late_ms), collector, at, sample(victim()[0], Udp, at)));
    }
}

#[test]
fn two_copies_of_a_router_count_once_however_far_one_is_behind() {
    for late_ms in [0, 150, 900, 2000, 2900, 3500, 5000, 9000] {
        let mut shard = shard();
        copy(&mut shard, 0, 85, 0..30_000, 0);
        copy(&mut shard, 1, 85, 0..30_000, late_ms);
        assert_eq!(shard.play(), [], "{late_ms} ms");
    }
}

#[test]
fn a_flood_is_proved_on_time_though_one_of_its_two_collectors_dies() {
    for dies_at in [0, 5000, 5200, 5400] {
        let mut shard = shard();
        for (collector, until) in [(0, dies_at), (1, 8000)] {
            copy(&mut shard, collector, 30, 0..until.min(5000), 0);
            copy(&mut shard, collector, 200, 5000..until, 0);
        }
        assert!(delay(&shard.play()[0], 5000) <= 500, "{dies_at}");
    }
}

#[test]
fn a_long_flow_that_two_collectors_get_counts_once_and_is_not_lost_with_either() {
    for (late_ms, per_second) in [0, 400, 1900, 4000, 7000].into_iter().flat_map(|ms| [(ms, 80), (ms, 200)]) {
        for collectors in [0..1, 1..2, 0..2] {
            let (mut shard, end) = (shard(), START.plus_ms(60_000));
            let record = Sample { start: START, packets: per_second * 60, ..sample(victim()[0], Udp, end) };
            shard.copies.extend(
                collectors.map(|collector| (end.plus_ms(collector as i64 * late_ms), collector, end, record)),
            );
            assert_eq!(
                shard.play().len(),
                usize::from(per_second > 100),
                "{per_second} a second, {late_ms} ms"
            );
        }
    }
}

#[test]
fn different_records_from_one_address_add_up_once_that_is_known() {
    let mut shard = shard();
    let [one, other] = [0, 1].map(|collector| floodwall_alarm::Feed::new(0, collector));
    let distinct =
        [(one, other), (other, one)].map(|pair| (pair, floodwall_alarm::Relation::Distinct { since: None }));
    shard.detector.set_relations(floodwall_alarm::Relations { pairs: distinct.into(), ..Default::default() });
    (0..2).for_each(|collector| copy(&mut shard, collector, 85, 0..3000, 0));
    assert_eq!(targets(&shard.play()), ["10.1.2.3/32"]);
}

#[test]
fn long_flows_that_end_at_different_times_add_up_and_a_half_hour_is_not_squeezed() {
    for (per_second, blocked) in [(2, 0), (5, 1)] {
        let mut shard = shard();
        for end in (0..40).map(|flow| START.plus_ms(60_000 + 1500 * flow)) {
            let record = Sample {
                start: end.plus_ms(-60_000),
                packets: per_second * 60,
                ..sample(victim()[0], Udp, end)
            };
            shard.samples.push((end.plus_ms(10_000), record));
        }
        let half_hour = Sample {
            start: START.plus_ms(-1_800_000),
            packets: 80 * 1800,
            ..sample(hosts("10.1.9.9/32")[0], Tcp, START)
        };
        shard.samples.push((START, half_hour));
        assert_eq!(targets(&shard.play()), ["10.1.2.3/32"][..blocked]);
    }
}

#[test]
fn a_long_innocent_flow_does_not_bring_an_old_flood_back() {
    let mut shard = shard();
    shard.commits = false;
    shard.send(&victim(), Udp, 500, 1000..3000);
    shard.send(&victim(), Tcp, 50, 0..10_000);
    for end in [11_000, 40_000].map(|ms| START.plus_ms(ms)) {
        shard.samples.push((end, Sample { start: START, packets: 300, ..sample(victim()[0], Tcp, end) }));
    }
    shard.play();
    assert!(shard.all_crossings.iter().all(|(_, crossing)| crossing.arrived_at.ms_since(START) < 4100));
}

#[test]
fn an_unanswered_crossing_comes_ever_more_rarely_and_widens_at_once() {
    let mut shard = shard();
    shard.commits = false;
    shard.send(&victim(), Ntp, 200, 0..12_000);
    shard.send(&victim(), Icmp, 1000, 6500..12_000);
    shard.play_until(7000);
    let sent: Vec<_> =
        shard.all_crossings.iter().map(|(at, crossing)| (at.ms_since(START), crossing.classes)).collect();
    let (ntp, both) = (ClassSet::from(Ntp), ClassSet::from_iter([Ntp, Icmp]));
    let first = sent[0].0;
    assert_eq!(sent[..5], [0, 260, 760, 1760, 3760].map(|ms| (first + ms, ntp)));
    assert!(sent.iter().any(|(at, classes)| *classes == both && *at <= 6640), "{sent:?}");
    assert!(shard.all_crossings.iter().all(|(_, crossing)| crossing.detected_at == START.plus_ms(first)));
}

#[test]
fn an_unanswered_crossing_is_repeated_alike_while_plans_change_other_rows() {
    let [calm, changing] = [0, 12].map(|plans| {
        let mut shard = shard();
        shard.commits = false;
        let rows = shard.plans.newest().customers.rows().to_vec();
        for second in 1..=plans {
            let other = row(&format!("9.{second}.0.0/16"), [100, 1000, 20_000]);
            shard.replan([vec![other], rows.clone()].concat(), second);
        }
        shard.send(&victim(), Ntp, 200, 0..1500);
        shard.play_until(12_000);
        Vec::from_iter(shard.all_crossings.iter().map(|(at, _)| at.ms_since(START)))
    });
    assert!(calm.len() > 4 && changing == calm, "{calm:?} {changing:?}");
}

#[test]
fn a_ruled_flood_that_comes_back_is_reported_once_and_one_that_merely_ends_is_not() {
    let mut shard = shard();
    shard.send(&victim(), Udp, 200, 0..9000);
    shard.send(&victim(), Udp, 200, 40_000..50_000);
    shard.play();
    let [_, (at, back)] = &shard.all_crossings[..] else { panic!("{:?}", shard.all_crossings) };
    assert!(back.classes == back.matched && (40_500..40_560).contains(&at.ms_since(START)));
}

#[test]
fn doubted_records_start_no_rule_and_are_seen_in_readings() {
    let mut shard = shard();
    shard.set_rule(victim()[0].into(), Some(Ntp.into()));
    shard.send(&[victim()[0], hosts("10.1.2.4/32")[0]], Udp, 1000, 0..2000);
    shard.samples.iter_mut().for_each(|(_, sample)| sample.treatment = Treatment::Doubted);
    assert_eq!(shard.play(), []);
    assert_eq!(shard.detector.reading(victim()[0].into(), START.epoch() + 1).classes[0].1.packets, 500_000);
}

#[test]
fn a_flood_whose_protocol_is_not_given_is_blocked_in_all() {
    let mut shard = shard();
    shard.send(&victim(), Other, 200, 0..2000);
    shard.samples.iter_mut().for_each(|(_, sample)| sample.protocol_unknown = true);
    assert_eq!(shard.play()[0].classes, ClassSet::ALL);
}

#[test]
fn a_built_in_limit_only_alerts_and_hides_nothing_from_a_chosen_one() {
    let mut row = row("10.1.0.0/16", [100, 1000, 20_000]);
    row.limits.built_in = BuiltIn::ALL;
    row.limits.built_in.remove(Level::Subnet, Unit::Packets);
    let mut shard = Shard::new(vec![row]);
    shard.send(&victim(), Udp, 300, 0..6000);
    shard.send(&victim(), Udp, 2000, 3000..6000);
    let blocked = shard.play();
    assert_eq!(targets(&blocked), ["10.1.2.0/24"]);
    assert!(delay(&blocked[0], 3000) <= 400);
    let (_, first) = &shard.all_crossings[0];
    assert!(first.built_in && first.level == Level::Host && delay(first, 0) < 400);
}

#[test]
fn traffic_is_judged_by_the_limits_of_its_own_time() {
    let rows = |host| vec![row("10.1.0.0/16", [host, 1 << 20, 1 << 20])];
    let mut lowered = Shard::new(rows(500));
    lowered.replan(rows(100), 5);
    lowered.send(&victim(), Udp, 400, 0..3900);
    lowered.send(&hosts("10.1.2.4/32"), Udp, 400, 0..8000);
    let crossings = lowered.play();
    assert_eq!(targets(&crossings), ["10.1.2.4/32"]);
    assert!(crossings[0].plan == 2 && (5000..5100).contains(&delay(&crossings[0], 0)));

    let mut raised = Shard::new(rows(100));
    raised.commits = false;
    raised.replan(rows(500), 5);
    raised.send(&victim(), Udp, 400, 0..9000);
    raised.play();
    assert!(
        raised.all_crossings.iter().all(|(at, crossing)| crossing.plan == 1 && at.ms_since(START) < 5000)
    );
}

#[test]
fn a_cover_is_read_and_explains_its_traffic_to_the_row() {
    let (mut shard, cover) =
        (Shard::new(vec![row("10.1.0.0/16", [100, 1000, 1500])]), "10.1.4.0/22".parse().unwrap());
    shard.set_rule(cover, Some(ClassSet::ALL));
    shard.send(&hosts("10.1.4.0/22").into_iter().step_by(11).collect::<Vec<_>>(), Udp, 2400, 0..4000);
    assert_eq!(shard.play(), []);
    assert_eq!(shard.detector.reading(cover, START.epoch() + 2).classes[0].1.packets, 2_400_000);
}

#[test]
fn a_blocked_flood_goes_as_totals_that_read_the_same_and_hide_no_new_vector_or_narrower_flood() {
    for (flooded, target, per_second) in
        [(victim(), "10.1.2.3/32", 4000), (hosts("10.1.2.0/24"), "10.1.2.0/24", 4000)]
    {
        let (mut shard, target) = (shard(), target.parse().unwrap());
        shard.send(&flooded, Ntp, per_second, 0..12_000);
        shard.send(&victim(), Icmp, 200, 9000..12_000);
        shard.play_until(3000);
        let bytes = shard.bytes;
        shard.play_until(8000);
        let totalled = shard.bytes - bytes;
        assert!(
            totalled < if flooded.len() == 1 { 4720 } else { 260_000 },
            "{totalled} bytes for 20,000 records"
        );
        let seen = shard.detector.reading(target, START.epoch() + 6);
        assert!(
            matches!(seen.classes[..], [(Ntp, volume)] if volume.packets.abs_diff(4_000_000) < 10_000),
            "{seen:?}"
        );
        assert_eq!(seen.in_second.iter().map(|(_, volume)| volume.packets).sum::<u64>(), 4_000_000);
        let next = shard.play();
        assert!(
            targets(&next) == ["10.1.2.3/32"]
                && next[0].classes.contains(Icmp)
                && delay(&next[0], 9000) <= 540,
            "{next:?}"
        );
    }
}

#[test]
fn a_flood_whose_rule_is_withdrawn_is_proved_again() {
    let mut shard = shard();
    shard.send(&victim(), Udp, 200, 0..12_000);
    shard.play_until(8000);
    shard.set_rule(victim()[0].into(), None);
    assert!(delay(&shard.play()[0], 8000) <= 560);
}

#[test]
fn a_subnet_flood_is_blocked_in_time_while_a_collector_is_dead_or_deaf() {
    for (dies_at, watch_ms) in [(0, 0), (1800, 0), (2000, 0), (i64::MAX / 2, 100_000)] {
        let mut shard = shard();
        (shard.dead_from, shard.watch_ms[0]) = (START.plus_ms(dies_at), watch_ms);
        shard.send(&hosts("10.1.2.0/27"), Udp, 2000, 1777..3777);
        let crossings = shard.play();
        assert_eq!(targets(&crossings), ["10.1.2.0/24"]);
        assert!(delay(&crossings[0], 1777) <= 1500, "{crossings:?}");
    }
}

#[test]
fn a_subnet_flood_does_not_wait_for_a_collector_whose_connection_has_ended() {
    let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", [100, 1000, 20_000])], 20);
    shard.dead_from = START.plus_ms(2200);
    shard.watch_ms.fill(60);
    shard.send(&hosts("10.1.2.0/24"), Udp, 2000, 2000..4000);
    shard.play_until(2200);
    shard.detector.handle_lost(0);
    let crossings = shard.play();
    assert_eq!(targets(&crossings), ["10.1.2.0/24"]);
    let sent_ms = shard.all_crossings[0].0.ms_since(START) - 2000;
    assert!(sent_ms <= 600, "{sent_ms} ms");
}

#[test]
fn samples_that_arrived_over_ten_seconds_ago_support_a_fresh_crossing() {
    for (fresh, blocked) in [(0, 0), (60, 1)] {
        let mut shard = shard();
        shard.send(&victim(), Udp, 90, 1000..2000);
        shard.send(&victim(), Udp, 50, 2000..14_000);
        shard.send_late(&victim(), Udp, fresh, 1000..2000, 12_000);
        assert_eq!(shard.play().len(), blocked);
    }
}

#[test]
fn a_host_flood_in_a_backlog_gets_no_wider_rule() {
    for (until, released) in [(3000, 9000), (9000, 9000), (9000, 30_000)] {
        let mut shard = Shard::new(vec![row("10.1.2.0/26", [100, 450, 450])]);
        shard.send(&hosts("10.1.2.32/27"), Tcp, 100, 0..released + 2000);
        let prompt = shard.samples.len();
        shard.send(&victim(), Udp, 600, 1000..until);
        shard.samples[prompt..].iter_mut().for_each(|(arrival, _)| *arrival = START.plus_ms(released));
        assert_eq!(targets(&shard.play()), ["10.1.2.3/32"], "until {until}, released at {released}");
    }
}

#[test]
fn a_new_flood_is_proved_at_once_among_tens_of_thousands_that_have_no_rule() {
    let mut shard = Shard::with_collectors(vec![row("10.0.0.0/8", [100, 1 << 20, 1 << 30])], 2);
    shard.commits = false;
    let victims = (0..25_000u32).map(|n| std::net::IpAddr::from((0x0a10_0000 + n * 25).to_be_bytes()));
    for (dst, n) in victims.zip(0..) {
        let times = (0..100).map(|record| START.plus_ms(200 * record + n % 200));
        shard.samples.extend(times.map(|at| (at, Sample { packets: 41, ..sample(dst, Udp, at) })));
    }
    shard.send(&victim(), Udp, 2000, 18_000..20_000);
    shard.play_until(20_000);
    let (_, first) =
        shard.all_crossings.iter().find(|(_, crossing)| crossing.target.addr() == victim()[0]).unwrap();
    assert!(delay(first, 18_000) <= 100, "{first:?}");
    let lately = shard.all_crossings.iter().filter(|(at, _)| at.ms_since(START) > 17_900);
    assert_eq!(
        lately.map(|(_, crossing)| crossing.target).collect::<std::collections::BTreeSet<_>>().len(),
        25_001
    );
}

#[test]
fn a_mixed_flood_that_starts_as_a_collector_comes_back_is_stopped_at_once() {
    let (mut shard, five) =
        (shard(), [Udp, Icmp, Other, floodwall_model::Class::Gre, floodwall_model::Class::Esp]);
    (shard.dead_from, shard.dead_until) = (START, START.plus_ms(5000));
    shard.send(&victim(), Tcp, 30, 0..8000);
    five.into_iter().for_each(|class| shard.send(&victim(), class, 40, 4900..8000));
    assert_eq!(shard.play()[0].classes, five.into_iter().collect::<ClassSet>().as_matched());
}

#[test]
fn flows_of_one_second_are_never_overstated_as_evidence_or_as_totals() {
    for (phase, packets) in (0..1000).step_by(45).flat_map(|phase| [(phase, 899), (phase, 3000)]) {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [1000, 1 << 20, 1 << 20])]);
        for start in (0..8).map(|second| START.plus_ms(1000 * second + phase)) {
            let flow = Sample { start, packets, ..sample(victim()[0], Udp, start.plus_ms(999)) };
            shard.samples.push((start.plus_ms(1010), flow));
        }
        assert_eq!(shard.play().len(), usize::from(packets > 1000), "{packets} from {phase}");
        for second in 0..9 {
            let seen = shard.detector.reading(victim()[0].into(), START.epoch() + second);
            let most = seen.in_second.iter().map(|(_, it)| it.packets).max();
            // The past is kept by the tenth of a second, which cannot lift 0.9 times a limit over it.
            assert!(most < Some(packets * 1100), "{most:?} in second {second} of {packets} from {phase}");
        }
    }
}

#[test]
fn a_flood_is_blocked_beside_a_collector_whose_time_of_reading_is_absurd() {
    for (misread_ms, from) in [1 << 50, -1 << 50].into_iter().flat_map(|ms| [(ms, 1100), (ms, 1200)]) {
        for (flooded, per_second) in [(victim(), 400), (hosts("10.1.2.0/24"), 4000)] {
            let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", [100, 1000, 20_000])], 3);
            shard.send(&flooded, Udp, per_second, 1000..8000);
            assert_eq!(shard.play_until(from), []);
            shard.misread_ms = misread_ms;
            assert_eq!(shard.play().len(), 1, "{misread_ms} ms from {from}");
        }
    }
}
