//! Long flows, and flows whose times cannot be right.

use floodwall_flow::Format;

use crate::rig::{Counted, FLOW_FORMATS, Rig};
use crate::wire::{Head, Item, encode};

/// Has the first router send one more record now, whose times are in milliseconds of the run.
fn export(rig: &mut Rig, start: i64, end: i64) -> &Counted {
    let now = rig.now;
    let router = rig.router();
    let clock = if router.format == Format::Ipfix { router.wall } else { router.uptime };
    let item = Item {
        number: 0,
        start: clock + start,
        end: clock + end,
        input: 9,
        egress: false,
        host: 0,
        packets: 1,
    };
    let head = Head { unix_ms: router.wall + now, uptime_ms: (router.uptime + now) as u32, ..router.head };
    let (source, payload) = (router.source, encode(router.format, &head, &[item]));
    router.head.sequence += 1;
    rig.inject(source, payload);
    rig.run_to(now + 300).counted.iter().rfind(|counted| counted.number == 0).unwrap()
}

fn seconds(counted: &Counted) -> i64 {
    (counted.end - counted.start + 500) / 1000
}

fn warm(format: Format) -> Rig {
    let mut rig = Rig::with(format, |_| ());
    rig.run_to(10_000);
    rig
}

#[test]
fn a_record_begins_where_an_earlier_one_of_the_same_flow_and_start_ended() {
    for format in FLOW_FORMATS {
        let mut rig = warm(format);
        export(&mut rig, -50_000, 10_000);
        for end in [15_000, 20_000] {
            assert_eq!(seconds(export(rig.run_to(end), -50_000, end)), 5);
        }
        assert_eq!(seconds(export(&mut rig, -50_000, 20_300)), 70, "it ends too soon after the last");
        assert_eq!(seconds(export(rig.run_to(25_000), -49_000, 25_000)), 74, "it has another start");
    }
}

#[test]
fn only_a_span_of_over_twice_the_active_timeout_is_cut_to_it() {
    for format in FLOW_FORMATS {
        let mut rig = warm(format);
        rig.configure(|router| router.active_timeout_s = 10.try_into().ok());
        assert_eq!(seconds(export(&mut rig, -11_000, 10_000)), 10);
    }
}

#[test]
fn a_record_that_ends_before_it_starts_is_no_evidence_and_its_window_is_partial() {
    for format in FLOW_FORMATS {
        for (start, end) in [(10_500, -49_500), (12 * 86_400_000, 10_500)] {
            let mut rig = warm(format);
            assert!(!export(rig.run_to(10_500), start, end).is_evidence);
            rig.run_to(18_000).assert_partial(10..11, "no network can carry");
            rig.assert_undisturbed(11..15);
            assert_eq!((rig.health().warnings.len(), rig.health().faults.len()), (1, 0));
        }
    }
}

#[test]
fn one_odd_record_hardly_lengthens_the_wait_but_a_second_does() {
    let mut rig = warm(Format::NetflowV9);
    let before = rig.health().wait_ms;
    export(&mut rig, -90_000, 10_000);
    assert!((before + 1..before + 1_000).contains(&rig.health().wait_ms));
    rig.run_to(20_000).assert_undisturbed(11..16);
    export(&mut rig, -40_000, 20_000);
    assert_eq!((rig.health().wait_ms + 500) / 1000, 61);
}
