use std::num::NonZeroU32;

use floodwall_exporters::Refusal;
use floodwall_flow::Format;
use proptest::prelude::*;

use crate::rig::{FORMATS, Rig, instant};
use crate::wire::{Head, Item, encode};

const TEMPLATED: [Format; 2] = [Format::NetflowV9, Format::Ipfix];

#[test]
fn data_that_comes_before_its_template_or_rate_is_counted_when_they_follow() {
    for format in TEMPLATED {
        for (template, rate, reason) in
            [(false, 1000, "unknown template"), (true, 0, "unknown sampling rate")]
        {
            let mut rig =
                Rig::with(format, |router| (router.head.template, router.head.rate) = (template, rate));
            rig.run_to(9_500).assert_partial(5..7, reason);
            assert!(rig.counted.is_empty());
            let head = &mut rig.router().head;
            (head.template, head.options) = (true, Some((1000, 0)));
            rig.run_to(16_000).assert_sound();
            rig.assert_complete(5..13);
            assert!(rig.counted.len() >= rig.truth.len() - 4 && rig.counted.iter().all(|c| c.rate == 1000));
            assert_eq!(rig.health().counters.lost, 0);
        }
    }
}

#[test]
fn a_loss_among_messages_that_could_not_be_counted_shows_once_they_can() {
    let mut rig = Rig::with(Format::Ipfix, |router| router.head.template = false);
    rig.network(|sent| if sent == 6_513 { vec![] } else { vec![1] });
    rig.run_to(9_000).router().head.template = true;
    rig.run_to(15_000).assert_sound();
    rig.assert_partial(6..7, "sequence gap");
}

#[test]
fn a_template_that_comes_too_late_leaves_its_windows_partial_and_is_not_called_loss() {
    for format in TEMPLATED {
        let mut rig = Rig::with(format, |router| router.head.template = false);
        rig.run_to(30_000).router().head.template = true;
        rig.run_to(40_000).assert_sound();
        rig.assert_partial(5..20, "unknown template");
        rig.assert_complete(22..36);
        let counters = rig.health().counters;
        assert!(counters.unknown_templates > 900 && counters.lost == 0, "{counters:?}");
    }
}

#[test]
fn an_unknown_or_absurd_rate_is_not_guessed_and_the_operator_can_set_it() {
    for (format, rate) in
        FORMATS.map(|format| (format, 0)).into_iter().chain([(Format::NetflowV9, 0xe803_0000)])
    {
        let mut rig = Rig::with(format, |router| router.head.rate = rate);
        rig.run_to(10_000).assert_partial(5..7, "unknown sampling rate");
        assert!(rig.counted.is_empty() && rig.health().warnings[0].contains("sampling rate"));
        rig.configure(|router| router.sampling_rate = NonZeroU32::new(512));
        rig.run_to(18_000).assert_sound();
        rig.assert_undisturbed(11..15);
        assert_eq!(rig.health().sampling_rates, [512]);
    }
}

#[test]
fn a_change_of_rate_applies_at_once_and_is_flagged() {
    let mut rig = Rig::with(Format::Sflow, |_| ());
    rig.run_to(8_000).router().head.rate = 4000;
    assert_eq!(rig.run_to(8_100).counted.last().unwrap().rate, 4000);
    assert_eq!(rig.health().counters.sampling_rate_changes, 1);
}

#[test]
fn only_ingress_by_an_external_interface_counts() {
    for format in [Format::NetflowV9, Format::Ipfix, Format::Sflow] {
        for (egress, input, count_egress, counts) in [
            (false, 1, false, true),
            (true, 1, false, false),
            (false, 7, false, false),
            (true, 1, true, true),
        ] {
            let mut rig = Rig::with(format, |router| (router.egress, router.input) = (egress, input));
            rig.configure(|router| {
                (router.external_interfaces, router.count_egress) = (vec![1], count_egress)
            });
            rig.run_to(10_000).assert_undisturbed(5..7);
            assert_eq!(!rig.counted.is_empty(), counts);
        }
    }
}

#[test]
fn a_flow_may_end_just_after_its_header_but_one_a_week_ahead_falls_back_on_the_time_of_sending() {
    for (ahead, expected, untimed) in [(469, 8_469, 0), (7 * 86_400_000, 8_000, 1)] {
        let mut rig = Rig::with(Format::NetflowV9, |_| ());
        let router = rig.run_to(8_000).router();
        let now = router.uptime + 8_000;
        let item = Item {
            number: 0,
            start: now + ahead,
            end: now + ahead,
            input: 1,
            egress: false,
            host: 0,
            packets: 1,
        };
        let (source, payload) =
            (router.source, encode(router.format, &Head { uptime_ms: now as u32, ..router.head }, &[item]));
        rig.inject(source, payload);
        let placed = rig.run_to(8_001).counted.last().unwrap().end;
        assert!((placed - expected).abs() <= 2, "{placed}");
        assert_eq!(rig.health().counters.untimed_records, untimed);
    }
}

#[test]
fn strangers_junk_and_one_exporter_too_many_are_refused() {
    let mut rig = Rig::new([]);
    let good = encode(Format::NetflowV5, &Head::default(), &[]);
    let mut send = |source: &str, payload: &[u8]| {
        rig.exporters.handle_datagram(source.parse().unwrap(), payload, instant(500), &mut |_| ())
    };
    assert_eq!(send("192.0.2.1:1", &good), Err(Refusal::NotAllowed));
    assert_eq!(send("127.9.9.9:1", b"hello"), Err(Refusal::Undecodable));
    for router in 0..4096 {
        assert_eq!(send(&format!("127.1.{}.{}:1", router / 256, router % 256), &good), Ok(()));
    }
    assert_eq!(send("127.2.0.0:1", &good), Err(Refusal::TooManyExporters));
    assert!(rig.run_to(5_000).reasons(0).contains(&"too many exporters"));
}

fn wild_time() -> impl Strategy<Value = i64> {
    prop_oneof![0..5_000i64, any::<u32>().prop_map(i64::from), any::<i64>(), Just(1_800_000_000_000)]
}

proptest! {
    #[test]
    fn no_run_of_headers_and_times_panics_or_places_a_record_far_away(
        format in 0..4usize,
        datagrams in prop::collection::vec(
            (0..400i64, prop_oneof![0..40u32, any::<u32>()], [wild_time(), wild_time(), wild_time(), wild_time()], any::<bool>()),
            1..120,
        ),
    ) {
        let mut rig = Rig::new([]);
        for (pause, sequence, [unix_ms, uptime, start, end], template) in datagrams {
            let head = Head { sequence, unix_ms, uptime_ms: uptime as u32, rate: 10, template, ..Head::default() };
            let item = Item { number: 0, start, end, input: 1, egress: false, host: 0, packets: 1 };
            rig.inject("127.0.0.2:9".parse().unwrap(), encode(FORMATS[format], &head, &[item]));
            rig.run_to(rig.now + pause);
        }
        rig.run_to(rig.now + 3_000);
        for counted in &rig.counted {
            prop_assert!(counted.start <= counted.end);
            prop_assert!(counted.end <= counted.at + 1_000);
        }
    }
}

#[test]
fn a_rate_in_field_34_that_may_have_its_bytes_swapped_is_not_applied() {
    for meant in [256u32, 1024, 4096] {
        let mut rig = Rig::with(Format::NetflowV9, |router| router.head.rate = meant.swap_bytes());
        rig.run_to(10_000).assert_partial(5..7, "unknown sampling rate");
        assert!(rig.counted.is_empty() && rig.health().warnings[0].contains("no believable sampling rate"));
    }
    let mut sflow = Rig::with(Format::Sflow, |router| router.head.rate = 65_536);
    let mut announced = Rig::with(Format::Ipfix, |router| {
        (router.head.rate, router.head.options) = (0, Some((65_535, 0)));
    });
    let mut configured = Rig::with(Format::NetflowV9, |_| ());
    configured.configure(|router| router.sampling_rate = NonZeroU32::new(65_536));
    for rig in [&mut sflow, &mut announced, &mut configured] {
        rig.run_to(10_000).assert_undisturbed(5..7);
    }
}

#[test]
fn a_set_that_does_not_fit_its_template_is_not_counted() {
    for (format, longer) in [(Format::NetflowV9, (22, 21, 6)), (Format::Ipfix, (152, 153, 4))] {
        let mut rig = Rig::with(format, |_| ());
        // The router changes its records, and the datagrams with the new template are lost.
        let head = &mut rig.run_to(8_000).router().head;
        (head.template, head.times) = (false, Some(longer));
        let before = rig.counted.len();
        rig.run_to(14_000).assert_partial(8..11, "malformed");
        assert_eq!(rig.counted.len(), before, "{format:?}");
    }
}

#[test]
fn counters_that_no_packets_can_have_are_left_out_and_make_windows_partial() {
    for size in [0, 19, 70_000] {
        let mut rig = Rig::with(Format::NetflowV9, |_| ());
        rig.run_to(8_000).router().head.size = Some(size);
        let before = rig.counted.len();
        rig.run_to(14_000).assert_partial(8..11, "no network can carry");
        assert_eq!((rig.counted.len(), rig.health().faults.len()), (before, 1));
    }
}

#[test]
fn a_v5_rate_that_can_be_read_in_two_ways_takes_the_lower_until_the_operator_says() {
    let mut rig = Rig::with(Format::NetflowV5, |router| router.head.rate = 30_000);
    rig.run_to(10_000).assert_partial(5..7, "two ways");
    assert!(rig.health().faults[0].contains("1 in 13616 or 1 in 30000"));
    assert_eq!(rig.counted[0].rate, 13_616);
    rig.configure(|router| router.sampling_rate = NonZeroU32::new(30_000));
    rig.run_to(20_000).assert_undisturbed(11..17);
    assert!(rig.health().faults.is_empty());
}

#[test]
fn a_record_among_impossible_ones_is_no_evidence_while_a_new_template_may_have_been_lost() {
    for (lost, is_evidence) in [(0, true), (1, false)] {
        let mut rig = Rig::with(Format::NetflowV9, |_| ());
        let router = rig.run_to(8_000).router();
        let now = router.uptime + 8_000;
        let item = |start| Item { number: 0, start, end: now, input: 1, egress: false, host: 0, packets: 1 };
        let head = Head {
            uptime_ms: now as u32,
            unix_ms: router.wall + 8_000,
            template: false,
            sequence: router.head.sequence + lost,
            ..router.head
        };
        let (source, payload) =
            (router.source, encode(router.format, &head, &[item(now + 9), item(now + 9), item(now)]));
        rig.inject(source, payload);
        assert_eq!(rig.run_to(8_001).counted.last().unwrap().is_evidence, is_evidence);
    }
}

#[test]
fn traffic_that_a_step_back_of_true_time_puts_into_filled_seconds_is_no_evidence() {
    for (step, doubted_ms) in [(400, 400), (2_000, 2_000), (3_600_000, 3_000)] {
        let mut rig = Rig::with(Format::NetflowV9, |_| ());
        rig.run_to(10_000).time_step = -step;
        let doubted =
            rig.run_to(20_000).counted.iter().filter(|counted| counted.at > 5_000 && !counted.is_evidence);
        assert!((doubted_ms..doubted_ms + 50).contains(&(doubted.count() as i64 * 5)), "{step}");
    }
}
