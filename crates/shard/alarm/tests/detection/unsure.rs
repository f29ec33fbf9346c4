//! Traffic counts as stopped only if a filter surely hits it, whatever its records leave open.

use std::sync::Arc;

use floodwall_model::*;
use ipnet::IpNet;

use crate::rig::*;
use crate::services::*;

const ONSET: i64 = 8000;

fn host() -> IpNet {
    victim()[0].into()
}

fn reflection(port: u16, length: u16) -> [Kind; 1] {
    [Kind { dst_port: HIGH, ..udp(1.0, port..=port, 0, length..=length + 100) }]
}

fn reshape(shard: &mut Shard, change: impl Fn(Headers) -> Headers) {
    shard.samples.iter_mut().for_each(|(_, it)| it.shape = change(it.shape.headers()).into());
}

/// Plays with routers that do not say which packets are fragments.
fn play_as_flows(shard: &mut Shard) -> Vec<Crossing> {
    reshape(
        shard,
        |it| if it.length >= Some(640) { Headers { fragment: Fragment::Unknown, ..it } } else { it },
    );
    shard.play()
}

#[test]
fn hosts_matches_on_fragments_hide_no_carpet_of_large_packets() {
    let (mut shard, victims, carpet) = (shard(), hosts("10.1.2.0/27"), reflection(3283, 780));
    shard.carry(&victims, &reflection(37810, 1300), 30.0 * 200.0, 0..2000);
    shard.carry(&victims, &carpet, 1500.0, 15_000..19_000);
    play_as_flows(&mut shard);
    assert!(shard.dropped("10.1.2.0/24".parse().unwrap(), &carpet, 18_000) >= 0.9, "{}", shard.story());
}

#[test]
fn an_operators_match_by_length_hides_no_carpet_in_records_of_several_packets() {
    let (mut shard, ruled) = (shard(), "10.1.2.0/25".parse().unwrap());
    let matches = vec![ManualMatch::new("udp length 1400-1500".parse().unwrap(), None, 0)];
    let manual = Some(Arc::new(Manual { matches, ..Manual::default() }));
    shard.set_filter(ruled, Some(Filter { manual, ..empty_filter(ruled) }));
    shard.carry(&hosts("10.1.2.0/25"), &reflection(3283, 100), 2000.0, 0..3000);
    reshape(&mut shard, |it| Headers { blend: Blend::Even, ..it });
    assert_eq!(targets(&shard.play()), ["10.1.2.0/24"]);
}

fn blur_lengths(shard: &mut Shard, from_ms: i64, one_in: usize) {
    let long = shard.samples.iter_mut().filter(|(at, it)| it.bytes >= 1100 && at.ms_since(START) >= from_ms);
    for (_, it) in long.step_by(one_in) {
        it.shape = Headers { blend: Blend::Uneven, ..it.shape.headers() }.into();
    }
}

#[test]
fn uneven_means_inside_their_hosts_matches_add_up_to_no_flood_on_the_subnet() {
    let (mut shard, victims) =
        (Shard::new(vec![row("10.1.0.0/16", [100, 500, 20_000])]), hosts("10.1.2.0/28"));
    shard.carry(&victims, &voice(), 14.0 * 15.0, 0..27_000);
    for (nth, victim) in (0..).zip(&victims) {
        shard.carry(&[*victim], &[udp(1.0, HIGH, 9987, 1100..=1250)], 250.0, ONSET + 1000 * nth..27_000);
    }
    blur_lengths(&mut shard, 0, 6);
    shard.play();
    assert_eq!(shard.rules.len(), victims.len(), "{}", shard.story());
}

/// A fifth of each flood is in records that mix long packets with short ones, and no match by length hits either.
#[test]
fn a_carpet_whose_means_lie_inside_its_hosts_matches_is_stopped() {
    let (mut shard, victims) =
        (Shard::new(vec![row("10.1.0.0/16", [100, 300, 20_000])]), hosts("10.1.2.0/28"));
    shard.carry(&victims, &voice(), 14.0 * 15.0, 0..27_000);
    for (nth, victim) in (0..).zip(&victims) {
        shard.carry(&[*victim], &[udp(1.0, HIGH, 9987, 1100..=1250)], 250.0, ONSET + 1000 * nth..27_000);
    }
    blur_lengths(&mut shard, 23_000, 5);
    shard.play();
    let unlike = [udp(3.0, HIGH, 9987, 1500..=1500), udp(1.0, HIGH, 9987, 200..=200)];
    let passing = |target: IpNet| 1.0 - shard.dropped(target, &unlike, 26_000);
    let kpps = victims.iter().map(|it| 50.0 * passing((*it).into())).sum::<f64>();
    assert!(kpps * passing("10.1.2.0/24".parse().unwrap()) < 300.0, "the carpet passes{}", shard.story());
}

#[test]
fn hosts_keep_their_lengths_while_their_means_are_under_their_subnets_limit() {
    let (mut shard, victims) =
        (Shard::new(vec![row("10.1.0.0/16", [100, 1000, 20_000])]), hosts("10.1.2.0/28"));
    shard.carry(&victims, &voice(), 14.0 * 15.0, 0..30_000);
    shard.carry(&victims, &[udp(1.0, HIGH, 9987, 1100..=1250)], 14.0 * 250.0, ONSET..30_000);
    blur_lengths(&mut shard, 14_000, 5);
    shard.play();
    assert!(
        victims.iter().all(|it| shard.dropped((*it).into(), &voice(), 30_000) < 0.06),
        "{}",
        shard.story()
    );
}

#[test]
fn a_rule_takes_other_protocols_too_if_its_records_may_stand_for_them() {
    for (may_be_other, port) in [(false, 123), (true, 123), (true, 3283)] {
        let mut shard = shard();
        shard.carry(&victim(), &voice(), 30.0, 0..14_000);
        shard.carry(&victim(), &reflection(port, 400), 300.0, ONSET..14_000);
        reshape(&mut shard, |it| Headers { may_be_other, ..it });
        shard.play();
        for ms in [ONSET + 600, 14_000] {
            let [harm, dropped] = [&voice()[..], &[Kind { protocol: 51, ..voice()[0].clone() }]]
                .map(|mix| shard.dropped(host(), mix, ms));
            assert_eq!((harm < 0.06, dropped), (true, may_be_other.into()), "{}", shard.story());
        }
    }
}

#[test]
fn a_syn_flood_is_stopped_whatever_flags_its_flows_hide_and_single_syns_cost_no_resets() {
    let (resets, flagless) = ([tcp(0.1, 25, 0x04, 44..=44)], [tcp(1.0, 25, 0, 44..=44)]);
    for blend in [Blend::Single, Blend::Even] {
        let mut shard = shard();
        shard.carry(&victim(), &[tcp(1.0, 25, 0x02, 44..=44)], 500.0, ONSET..14_000);
        reshape(&mut shard, |it| Headers { blend, ..it });
        shard.carry(&victim(), &[&mail()[..], &resets].concat(), 40.0, 0..14_000);
        shard.play();
        let dropped = |mix: &[Kind]| shard.dropped(host(), mix, 14_000);
        assert_eq!(dropped(&mail()[..2]), 0.0, "{}", shard.story());
        match blend {
            Blend::Single => assert_eq!(dropped(&resets), 0.0, "{}", shard.story()),
            _ => assert_eq!(dropped(&flagless), 1.0, "{}", shard.story()),
        }
    }
}

#[test]
fn uneven_means_that_are_over_the_limit_by_themselves_still_widen_their_rule() {
    let mut shard = shard();
    shard.carry(&victim(), &voice(), 15.0, 0..27_000);
    shard.carry(&victim(), &[udp(1.0, HIGH, 9987, 1100..=1250)], 250.0, ONSET..27_000);
    blur_lengths(&mut shard, 22_000, 1);
    shard.play();
    let unlike = [udp(3.0, HIGH, 9987, 1500..=1500), udp(1.0, HIGH, 9987, 200..=200)];
    assert!(shard.dropped(host(), &unlike, 23_000) >= 0.9, "{}", shard.story());
}

#[test]
fn two_new_vectors_that_are_only_together_over_the_limit_are_stopped() {
    let (mut shard, more) = (shard(), [reflection(3283, 900), [tcp(1.0, 443, 0x02, 44..=44)]]);
    shard.carry(&victim(), &reflection(37810, 1300), 300.0, 0..20_000);
    more.iter().for_each(|vector| shard.carry(&victim(), vector, 75.0, 15_000..20_000));
    play_as_flows(&mut shard);
    let passing = more.iter().map(|vector| 0.75 * (1.0 - shard.dropped(host(), vector, 18_000)));
    assert!(passing.sum::<f64>() < 1.0, "{}", shard.story());
}

#[test]
fn a_rule_follows_its_flood_by_a_lowered_limit() {
    let (mut shard, second) =
        (Shard::new(vec![row("10.1.0.0/16", [500, 10_000, 20_000])]), reflection(3283, 900));
    shard.replan(vec![row("10.1.0.0/16", [100, 10_000, 20_000])], 12);
    shard.carry(&victim(), &voice(), 20.0, 0..24_000);
    shard.carry(&victim(), &reflection(37810, 1300), 1000.0, ONSET..24_000);
    shard.carry(&victim(), &second, 250.0, 20_000..24_000);
    play_as_flows(&mut shard);
    let [harm, dropped] = [&voice()[..], &second].map(|mix| shard.dropped(host(), mix, 21_000));
    assert!(harm <= 0.06 && dropped >= 0.9, "{}", shard.story());
}

#[test]
fn a_rule_hits_the_packets_behind_a_mean_a_union_or_a_reassembled_length() {
    let connection = [(0x02, 60), (0x10, 52), (0x18, 252), (0x11, 52)];
    let connection = Vec::from(connection.map(|(flags, length)| tcp(1.0, 10011, flags, length..=length)));
    let parts = vec![udp(1.0, HIGH, 9987, 1500..=1500), udp(1.0, HIGH, 9987, 540..=540)];
    for (flood, blend, length, tcp_flags) in [
        (&connection, Blend::Even, 104, Some(0x1b)),
        (&parts, Blend::Even, 1020, None),
        (&parts, Blend::Single, 2020, None),
    ] {
        let mut shard = shard();
        shard.carry(&victim(), flood, 300.0, ONSET..ONSET + 5000);
        reshape(&mut shard, |it| Headers { blend, length: Some(length), tcp_flags, ..it });
        shard.carry(&victim(), &voice(), 30.0, 0..ONSET + 5000);
        shard.play();
        for ms in (ONSET + 1000..ONSET + 5000).step_by(100) {
            assert!(shard.dropped(host(), flood, ms) >= 0.9, "{length}{}", shard.story());
        }
    }
}

#[test]
fn packets_of_no_known_protocol_beside_a_narrow_flood_are_blocked_in_all_six() {
    let mut shard = shard();
    shard.carry(&victim(), &reflection(9, 900), 150.0, ONSET + 3000..ONSET + 8000);
    reshape(&mut shard, |it| Headers { protocol: None, src_port: None, dst_port: None, ..it });
    shard.samples.iter_mut().for_each(|(_, it)| (it.class, it.protocol_unknown) = (Class::Other, true));
    shard.carry(&victim(), &voice(), 30.0, 0..ONSET + 8000);
    shard.carry(&victim(), &[udp(1.0, HIGH, 9987, 1496..=1496)], 150.0, ONSET..ONSET + 8000);
    shard.play();
    for ms in (ONSET + 4500..ONSET + 8000).step_by(100) {
        assert_eq!(shard.filter_at(host(), ms).unwrap().whole(), ClassSet::ALL, "{}", shard.story());
    }
}

#[test]
fn a_ninth_signature_costs_the_service_nothing() {
    let service = [tcp(0.5, 443, 0x10, 52..=1500), udp(0.5, 32768..=60999, 443, 1200..=1250)];
    let reflections = Class::ALL.iter().filter_map(|it| it.source_port()).map(|port| reflection(port, 400));
    let vectors = Vec::from_iter(reflections.chain([[tcp(1.0, 443, 0x02, 44..=44)]]));
    for apart_ms in [0, 3000] {
        let (mut shard, end) = (shard(), ONSET + 8 * apart_ms + 3000);
        shard.carry(&victim(), &service, 40.0, 0..end);
        for (start, vector) in (0..).map(|nth| ONSET + nth * apart_ms).zip(&vectors) {
            shard.carry(&victim(), vector, 100.0, start..start + 3000);
        }
        shard.play();
        let [harm, dropped] = [&service[..], &vectors.concat()].map(|mix| shard.dropped(host(), mix, end));
        let most = shard.changes.iter().map(|(_, filter)| filter.matches().count()).max();
        assert!(harm == 0.0 && dropped >= 0.95 && most <= Some(8), "{}", shard.story());
    }
}

#[test]
fn a_rule_hides_no_flood_on_a_range_that_it_spares() {
    let mut shard = Shard::new(["10.1.0.0/16", "10.1.2.0/24"].map(|it| row(it, [100, 1000, 20_000])).into());
    let (wide, except) = ("10.1.0.0/16".parse().unwrap(), vec!["10.1.2.0/24".parse().unwrap()]);
    shard.set_filter(wide, Some(Filter { classes: Protocol::Udp.classes(), except, ..empty_filter(wide) }));
    shard.carry(&victim(), &voice(), 20.0, 0..24_000);
    shard.carry(&victim(), &reflection(37810, 1300), 300.0, ONSET..24_000);
    shard.carry(&victim(), &reflection(3283, 400), 210.0, 22_000..24_000);
    shard.play();
    assert!(shard.dropped(host(), &reflection(3283, 400), 23_000) >= 0.9, "{}", shard.story());
}
