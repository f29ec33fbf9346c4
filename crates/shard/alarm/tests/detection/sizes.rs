//! What a ruled flood's readings say of its size, whether it travels as sums or as totals.

use floodwall_alarm::Sampled;
use floodwall_model::Class::Udp;
use floodwall_model::{ByClass, Class, ClassSet, Headers};
use floodwall_sketch::Treatment;
use floodwall_wire::reading::Undoubted;
use ipnet::IpNet;

use crate::rig::*;

/// One second of a flood of 1,000 samples a second, once it has been changed, as sums and as totals.
fn read(change: impl Fn(&mut Shard)) -> [Sampled; 2] {
    let [(as_sums, many), (as_totals, few)] = [None, Some(Udp.into())].map(|rule| {
        let target = IpNet::from(victim()[0]);
        let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", [250, 1 << 20, 1 << 20])], 1);
        shard.commits = false;
        shard.set_rule(target, rule);
        shard.detector.set_reading(target, true);
        shard.send(&victim(), Udp, 1000, 2000..24_000);
        change(&mut shard);
        shard.play_until(23_000);
        (shard.detector.reading(target, START.epoch() + 18).sampled, shard.sums)
    });
    assert!(2 * few < many, "the ruled flood took {few} sums, and the other {many}");
    [as_sums, as_totals]
}

fn is_about(value: f64, expected: f64) -> bool {
    (0.97..1.03).contains(&(value / expected))
}

#[test]
fn a_reading_has_the_weights_of_its_samples() {
    for sampled in read(|_| {}) {
        let [Undoubted { volume, squares, slack_seconds, .. }] = sampled.evidence[..] else {
            panic!("{sampled:?}")
        };
        assert!(is_about(volume.packets as f64, 1e6) && is_about(squares[0].into(), 1e9), "{sampled:?}");
        assert!(is_about(f64::from(squares[1]) / volume.bytes as f64, 1.5e6), "{sampled:?}");
        assert_eq!(
            (slack_seconds, sampled.loose, sampled.doubted),
            (0.0, ByClass::default(), ByClass::default())
        );
    }
}

#[test]
fn it_has_their_slack() {
    for sampled in read(|shard| shard.doubt_times(1000)) {
        assert!((1.0..1.2).contains(&sampled.evidence[0].slack_seconds), "{sampled:?}");
        assert!((490_000..560_000).contains(&sampled.loose.sum(ClassSet::ALL).packets), "{sampled:?}");
    }
}

#[test]
fn a_second_is_unsteady_where_its_samples_heap_up_because_their_slack_ends() {
    let (mut shard, target) = (shard(), IpNet::from(victim()[0]));
    shard.set_rule(target, Some(Udp.into()));
    shard.detector.set_reading(target, true);
    shard.send(&victim(), Udp, 1000, 2000..24_000);
    let early = shard.samples.iter_mut().filter(|(at, _)| at.ms_since(START) < 12_000);
    early.for_each(|(_, sample)| sample.slack.late_ms = 800);
    for second in 8..16 {
        shard.play_until(1000 * second + 3500);
        let seen = shard.detector.reading(target, START.epoch() + second);
        let is_true = is_about(seen.in_second[0].1.packets as f64, 1e6);
        assert!(
            is_true == (second != 12) && seen.is_steady != (12..14).contains(&second),
            "{second}: {seen:?}"
        );
    }
}

#[test]
fn doubted_samples_are_no_evidence() {
    let doubt = |shard: &mut Shard| {
        shard.samples.iter_mut().step_by(4).for_each(|(_, sample)| sample.treatment = Treatment::Doubted);
    };
    for sampled in read(doubt) {
        let amounts = [sampled.evidence[0].volume, sampled.doubted.sum(ClassSet::ALL)];
        assert!(
            is_about(amounts[0].packets as f64, 75e4) && is_about(amounts[1].packets as f64, 25e4),
            "{sampled:?}"
        );
    }
}

#[test]
fn a_floods_framing_is_what_its_samples_have_beyond_their_ip_packets() {
    let (mut shard, target) = (shard(), IpNet::from(victim()[0]));
    shard.send(&victim(), Class::Tcp, 1000, 2000..6000);
    for (_, sample) in &mut shard.samples {
        (sample.bytes, sample.shape) = (618, Headers { length: Some(600), ..sample.shape.headers() }.into());
    }
    shard.play_until(4500);
    let framing = shard.detector.framing(target, Class::Tcp.into()).unwrap();
    assert_eq!((framing.link_bytes, framing.segment_bytes), (18, Some(600)));
    assert_eq!(shard.detector.framing(target, Udp.into()), None);
}

#[test]
fn a_covers_busiest_host_is_one_whose_flood_it_stands_for_though_it_has_no_other_traffic() {
    let (mut shard, cover) = (shard(), "10.1.2.0/25".parse().unwrap());
    shard.commits = false;
    shard.set_rule(cover, Some(Udp.into()));
    shard.send(&hosts("10.1.2.2/31"), Udp, 600, 0..8000);
    shard.play_until(8000);
    let busiest = shard.detector.reading(cover, START.epoch() + 5).busiest;
    assert!(matches!(&busiest[..], [(_, host)] if is_about(host[0].1.packets as f64, 3e5)), "{busiest:?}");
}
